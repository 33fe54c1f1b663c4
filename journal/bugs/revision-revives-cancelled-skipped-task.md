# A revision of another plan ran a cancelled task

A tester that is a model saw a skipped task that was cancelled run after its input was corrected.

**Cause.** `health` called a skipped, local or saved task done, even if it was cancelled.

**Fix.** Such a task is `Halted`. Its own file keeps it as before, and no other plan's revision takes it along.

**Test.** `a_skipped_task_that_is_cancelled_is_not_taken_along` in crates/core/tests/nodes/revisions/followers.rs failed without the fix.

**Cost.** None.
