# If one file became two plans, a cancel for the losing one also stops a later revision of that task

A model found it, and [its script](../../tests/bugs/earlier-cancel-stops-rivals-revision/README) showed it on real nodes.

**Cause.** `replace_counterparts` in node/plans/rivals.rs did not settle the cancel that `copy_orders` had copied. It came with [that copying](order-stays-with-losing-plan.md).

**Fix.** The winner's task gets the loser's own replacement, with the orders that it settled. If the loser's task has orders, the winner's waits for that replacement,
which may come after the revision's definition. It does not wait beside a cancel of 0.5.0, whose revisions wrote none.

**Cost.** During that wait, a winner's task that was only amended may still run.

**Test.** `a_cancel_for_the_losing_id_does_not_stop_a_later_revision_of_it` in crates/core/tests/nodes/orders/rivals.rs failed before.
The test after it tries an amendment in place of the cancel, and passed before too.
