# A second revision left another plan's task stuck

A tester that is a model saw this when a plan was revised twice before its `start`.

**Cause.** `follow` asked whether the reader's present plan, the first revision, had begun.

**Fix.** It asks the plan in which the task was written.

**Test.** `each_revision_of_a_plan_that_is_ahead_takes_its_readers_along` in crates/core/tests/nodes/revisions/times.rs failed without the fix.

**Cost.** None.
