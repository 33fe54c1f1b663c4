# If one file became two plans, a cancel for the losing one also stops a later revision of that task

**Open.** A model found it, and [its script](../../tests/bugs/earlier-cancel-stops-rivals-revision/README) shows it on real nodes. No fix has been tried.

**Cause,** by reading. `replace_counterparts` in node/plans/rivals.rs does not settle the cancel that `copy_orders` has copied. It came with [that copying](order-stays-with-losing-plan.md).
