# gather-refused-for-unread-input

**Found by** a tester that is a model (planner), on real nodes at a728b13.

**How it showed.** Withdrawing the calibration of a task that was skipped made the mosaic unreadable, though it was gathered without that task.

**Cause.** Withdrawals and flags were followed through the plans' inputs, also through tasks that have no result.

**Fix.** The trace stops at a task that is skipped and has no result. Skips are now among the marks that make it out of date, so a task that is revived passes the cause on again.

**A trap.** That alone would have woken every dozing plan at each new skip, in a fleet with no flag at all. The definitions are taken only if there is a cause to follow.

**Test.** `a_gather_does_not_stand_on_the_inputs_of_a_task_that_was_skipped` in crates/core/tests/nodes/names/verdicts.rs.

**Cost.** With a flag or withdrawal present, a new skip calls for a new trace, off the node's thread.
