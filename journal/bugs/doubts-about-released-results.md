# Doubts about released results went by the deadline alone

**Fixed.** A home that no longer has a faulty node's result cannot tell when it was made. It took the task's deadline for the latest possible time, which was wrong in two ways.

| Case | What happened | The rule now |
| --- | --- | --- |
| The plan was filed before the fault began, and is due after that | The task read as in doubt for good. The count of doubts skipped such plans, so it said 0 and nothing settled the task | A result is as old as the filing of its plan, for both |
| The task was late, and ran after the fault began | Its wrong result stood without a flag, once it was released | At a home, the deadline says nothing of a late task |

Swarm seed 2545020019 showed the first. A model found the second by reading the same lines.

Only homes apply the second rule. Other nodes lack most results, and a faulty node regains trust only once it sees none of its own in doubt.

**Cost.** A late result that was released, and that was in fact made before the fault, is flagged unless its plan was filed by then. Storing the time of each acceptance would tell, but neighbouring tasks could then share no cell.

**Tests.** `a_released_result_is_doubted_only_if_its_plan_was_not_filed_before_the_fault` and `a_wrong_result_that_was_late_is_flagged_though_it_was_released` failed before.
