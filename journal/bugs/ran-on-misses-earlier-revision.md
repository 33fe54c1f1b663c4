# A withdrawal by node missed a revision between the first and the last

**Found by** a tester that is a model, on real nodes. The wrong result was still served, with what was built on it. [Its report](../../tests/bugs/ran-on-misses-earlier-revision/README) has the details.

**Cause.** Of the revisions, only the tasks that still stood were searched.

**Fix.** `Kin::parts_ever` gives every version that the plan's tasks have had, also in other plans' revisions.

**Test.** The script showed it before. `a_withdrawal_by_node_finds_every_version_that_a_task_has_had` in crates/core/tests/nodes/revisions/followers.rs guards the new function.
