# A limit on processes that was set above a running node went unseen

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/slice-limit-cuts-accepted-run/README) tells how it showed.

**Cause.** Only the groups that had a limit at a warden's first run were read.

**Fix.** Every group above is read, and they are found again if the node has been moved. Where the kernel has `pids.events.local` that is used, since the other count includes refusals in unrelated services.

**Test.** `doubts::a_run_during_which_its_cgroup_refused_a_process_gives_no_result` has a late limit above, on a mock of the kernel's files. It failed with the fix taken out.

**Cost.** One more small file is read for each run, and one for each group above at each check.
