# passed-over-run-fails-then-accepted

**Found by** a tester that is a model, on real nodes, before the release of 0.4.0. [An earlier fix](reader-of-cancelled-twin-never-accepted.md) caused it.

**How it showed.** `map` was saved on a provisional `mesh`, and its only host was retired. Another plan accepted an equal `mesh`. `map` read as failed, and was later accepted with no retry.

**Cause.** `dead_end` left out a run that is passed over, though it is accepted once its own input is.

**Fix.** It counts every run that can still be accepted (`possible_results`). A passed-over run that was deleted is not one, since nobody can ground it. A saved one reads as saved, where it read as local.

**Test.** `a_task_with_no_host_left_has_not_failed_while_its_passed_over_run_may_be_accepted` in crates/core/tests/nodes/names/sources.rs.

**Cost.** If the task cannot run again and the task that it read is cancelled, it waits for a retry of that one, and does not read as failed. 0.3.0 did the same.
