# A retry that crossed a revision of 0.5.0 ran replaced tasks

**Found by** a tester that is a model, [on real nodes](../../tests/bugs/upgrade-retry-runs-replaced-task/README).

**How it showed.** During an upgrade the old group took a revision, and the new one a `retry`. The replaced task and the dropped one both ran.

**Cause.** 0.5.0 stops such tasks with an ordinary cancel. That was made lasting only on a node that took a retry and knew the revision.

**Fix.** Any node that knows the revision makes it lasting when it sees such a cancel overridden.

**Test.** `a_retry_that_crosses_a_revision_of_an_earlier_release_revives_no_replaced_task` in crates/core/tests/nodes/revisions/orders.rs fails without the fix.

**Cost.** Once a fleet has a revision, each change of tasks takes one more pass over their cells. That was not timed.
