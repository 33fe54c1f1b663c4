# A lone home waited for holders that could not know of its plan

**How it showed.** A tester that is a model submitted an hour of work on a rover that had been cut off for 15 minutes. Some tokens went to nodes out of reach, and 6 of 60 tasks ran only after 16 hours, beside idle slots.

**Cause.** In `abandoned`, in crates/policy/src/prices/heirs.rs, the rule for a holder that is unaware of the plan needed the claimer to be connected. A home that has been alone for an eighth of a span is not.

**Fix.** A home that has heard of no neighbour since before the plan began takes every holder to be unaware of it, and claims when the lease ends.

**The first guess,** to let the old rule hold for a lone home, would not have been enough. That rule wants a silence that began a 48th of the span before the plan, which is half an hour
for a deadline of a day. It would also have claimed from a holder that others could tell, if the home had been cut off only later.

**Test.** `stragglers::a_home_that_took_a_plan_alone_waits_for_no_holder` in the simulator, with deadlines of two hours and a day. It failed before the fix.
[The script](../../tests/bugs/cut-off-home-waits-for-absent-holders/README) shows the same on real nodes.

**Cost.** The tokens still wait for their lease, an eighth of the span. A standing plan's repeat is made ahead of time, so its holders may know of it, and a lone home then
runs again those tasks whose inputs it has.
