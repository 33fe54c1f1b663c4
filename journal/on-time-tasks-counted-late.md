# on-time-tasks-counted-late (open)

**Found by** a tester that is a model (planner), on real nodes at a728b13.

**How it shows.** Tasks that were accepted on time while their home was cut off are counted as late when it returns.

**Cause.** Token state holds no times, so the home counts a task when it hears of it.

**Not fixed.** Two designs were weighed, and neither built. If every node that reaches a verdict counted, several would count one task. A set of late tasks would not, but in an overloaded plan it is scattered, and
would be sent whole at each change. A bit in the task's cell would do, at the cost of a new encoding of cells.

**Test.** `a_task_that_is_accepted_on_time_without_its_home_is_not_late` in crates/core/tests/nodes/known_issues.rs is expected to fail.
