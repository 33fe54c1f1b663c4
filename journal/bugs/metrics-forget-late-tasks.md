# The metrics forgot late tasks

**Found by** a tester that is a model, with [a script](../../tests/bugs/metrics-forget-late-tasks/README).

**How it showed.** The sum of `corvid_late_tasks` fell from 5 to 0 when their plan was filed.

**Cause.** Of the older filed plans, only the number of tasks was at hand.

**Fix.** A filed plan's note also has its count of late tasks.

**Test.** `late_tasks_still_count_once_their_plan_is_filed`, in crates/sim/tests/sim/collapse/ageing.rs.

**Cost.** A byte or so for each plan, in disk format 1.9. A plan that an earlier release filed still counts none.
