# Repeats left an accepted redo when a task that it had left out was cancelled

**Found by** a tester that is a model, on real nodes. After `cancel` of what was left of a redo, the repeats read the old, withdrawn mosaic again. No release had it. [Its report](../../tests/bugs/cancelled-skip-drops-accepted-redo/README) has the details.

**Cause.** A cancel also marks skipped tasks, which never close. A task that was taken back passed that on to all its readers, even to a gather that had run without it.

**Fix.** A skipped task passes nothing on, as in the trace of withdrawals. That holds for a withdrawal of it too, which had the same mistake. A repeat that reads the skipped task itself still goes back to the original, which is why skipped tasks are not simply left out of the orders.

**Test.** `an_order_for_a_skipped_task_does_not_take_back_the_gather_that_left_it_out` in crates/core/tests/nodes/standing/renewals/latest.rs.

**Cost.** None. A gather waits for an input that is cancelled and not skipped, so no other accepted result can stand on a cancelled task.
