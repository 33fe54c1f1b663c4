# A release of finished sols killed a node at every start

**Found by** a tester that is a model, with [a script](../../tests/bugs/release-of-finished-sols-fills-memory/README). 93329d2f opened the way to it.

**Cause.** Finished plans had stopped counting against the limit, so sixteen sols of rows were taken. A release woke each for its result's name, all in one step, and plans doze only between steps.

**No rule at the place where plans wake can bound that.** A plan wakes behind a shared borrow, and the callers still hold borrows of those that woke before, so none can be put to sleep there.

**Fix.** That part is undone: a planner's heavy plan is refused while it and the heavy ones that are open or under two sols old would pass the limit. Repeats and peers' plans still look only at open plans, or they would wait for two sols.
Older plans and those of other groups can still be many. So a release now takes the name from the result, and does not ask its plan.

**A wrong guess.** At first they counted until they were filed, as before 93329d2f. But a plan with a skipped task is never filed, so after six sealed sols the seventh was still refused six sols later.

**Test.** `finished_plans_leave_a_planner_no_room_for_two_sols` in crates/core/tests/nodes/definitions/weights.rs. It replaces the test of the opposite. The script now ends at the refusal.
It was also run once with a `time_scale` of 4,000 and more patience, so that all sixteen sols were taken. The home of 1 GB then served the feed with a peak of 686 MB, and lived through the release.

**Cost.** A seventh sol of CSV rows waits until the first is two sols old, as before 93329d2f.

**Left.** [A gather over many such plans](../decisions/the-memory-of-plans.md#what-is-left) wakes them all.
