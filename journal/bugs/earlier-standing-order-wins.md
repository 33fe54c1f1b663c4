# earlier-standing-order-wins

**Found by** a tester that is a model (planner), on real nodes at a728b13.

**How it showed.** After 200 quick amendments and a `cancel` on the lander, a `retry` that was given 30 s later on a cut-off rover was lost.

**Cause.** An order is dated in seconds, or one above the last that the node knows. For a standing plan that was the last order of any sort, so each quick order pushed
the date a second into the future.

**Fix.** An order outranks only those that set the same thing for some of the same tasks and repeats, as a task's own orders always did.

**The option that lost.** Dates in milliseconds would change every stored order.

**Test.** `many_quick_orders_do_not_make_the_next_outrank_a_later_one` in crates/sim/tests/sim/standing/timing.rs.

**Cost.** None.
