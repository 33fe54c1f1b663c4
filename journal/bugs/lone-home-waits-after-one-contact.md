# A lone home waited again after one short contact (partly open)

A tester that is a model found it on real nodes, with [a script](../../tests/bugs/lone-home-waits-after-one-contact/README). It is what the first fix of [the wait for absent holders](cut-off-home-waits-for-absent-holders.md) had left.

**How it showed.** A cut-off rover took a plan, and then met one other rover for a moment. Hours past the deadline, its slots idled while absent nodes held some of the tasks.

**Cause.** The rule asked whether the home had been alone since before the plan, and any contact ended that.

**Fix.** A home that has been alone for an eighth of a span asks what a connected node does: whether the holder has been silent since before the plan.

**Cost.** A holder may have heard of the plan from the visitor, with no word of that coming back. Its work can then be repeated.

**Test.** `a_home_that_took_a_plan_alone_waits_for_no_holder` has a case with a visit, which failed before.

**Left.** The script still fails, in four runs of four. In the three that were looked at, the visitor itself held the task that `why` was asked about. It knows of the plan, and likely runs its tasks out of sight,
so the home cannot tell that from any other cut, and waits eight spans. A lone home could claim whatever is past its deadline. That was not tried, since it would repeat work in every storm.
