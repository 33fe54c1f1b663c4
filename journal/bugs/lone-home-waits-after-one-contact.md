# A lone home waited again after one short contact

A tester that is a model found it on real nodes, with [a script](../../tests/bugs/lone-home-waits-after-one-contact/README). It is what the first fix of [the wait for absent holders](cut-off-home-waits-for-absent-holders.md) had left.

**How it showed.** A cut-off rover took a plan, and then met one other rover for a moment. Hours past the deadline, its slots idled while absent nodes held some of the tasks.

**Cause.** The rule asked whether the home had been alone since before the plan, and any contact ended that.

**Fix.** A home that has been alone for an eighth of a span asks what a connected node does: whether the holder has been silent since before the plan.

**Cost.** A holder may have heard of the plan from the visitor, with no word of that coming back. Its work can then be repeated.

**Test.** `a_home_that_took_a_plan_alone_waits_for_no_holder` has a case with a visit, which failed before.

## The visitor's own tasks

The script still failed, since the visitor itself held tasks. It knows of the plan, and likely runs them out of sight, so the home waited eight spans, as in any other cut.

**Fix.** A lone home with nothing to do claims what is past its deadline, once the holder has been silent for half a span. A wait of two spans passed the script too, but leaves a planner waiting for nothing.

**Test.** The script, and `a_lone_home_waits_for_a_visitor_only_until_the_deadline` in crates/sim/tests/sim/stragglers.rs. Both failed before.

**Cost.** That work mostly runs twice. The fear was that it would in every storm, but [a small one](k17-dead-rover-claimed-too-late.md#six-hours-traced) repeated only 3% more.
