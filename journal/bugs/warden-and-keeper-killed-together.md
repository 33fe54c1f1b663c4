# warden-and-keeper-killed-together

Closed by [runs write to memory](../decisions/runs-write-to-memory.md) where a PID namespace is allowed, and elsewhere as told last.

**Found by** a review of the manual's limits, by a model.

**How it shows.** If `corvid-warden` and `corvid-keeper` both get SIGKILL, only the task's first process dies. Its descendants run on, in
their sandbox but with no limits. No result is taken from that run.

**Cause.** Those two are the only processes that adopt the task's orphans.

**A wrong guess.** Any further process that watches can be killed with them, and `killall -9` would usually take the node too. So a fix needs the kernel.

I tried a PID namespace by hand, with `unshare -pf --mount-proc`. The end of its first process did kill a descendant in another session. But each slot then
gives out the same process ids. Of two programs that named an abstract socket by their id, one failed with `EADDRINUSE`, and Python 3.9's `multiprocessing`
[meets that](https://github.com/HALFpipe/HALFpipe/issues/266). Each slot would need a network namespace too. Not every machine allows these, and `/proc`
would have to be mounted anew. I judged that riskier to sound tasks than this bug, which loses no data, and did not build it.

**Fix without one.** No process of a task can close the descriptor of its run's folder. So if a keeper was killed, the node looks through `/proc` for that descriptor, and kills its holders (`strays.rs`). If the node was killed too, its next start does.
A cgroup would need delegation, which such machines seldom give.

**Tests.** `descendants::none_survives_warden_and_keeper_together` without the sandbox, and `none_survives_the_next_start_of_a_node_that_was_killed_with_both`, which failed before.

**What is left.** A 32-bit program that has closed the descriptor, and a node under `/tmp` that has mounts but no PID namespace.
