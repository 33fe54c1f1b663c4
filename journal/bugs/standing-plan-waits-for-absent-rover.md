# standing-plan-waits-for-absent-rover

**Found by** a tester that is a model (planner), on real nodes at a728b13.

**How it showed.** A standing plan of five minutes, submitted on a rover, stopped four hours after that rover was cut off.

**Cause.** Only the leading home makes repeats, at most 48 ahead, and a rover leads until it is overdue, which takes 30 hours or more.

**Fix.** Any other home makes the next repeat once the leader has been missed for a quarter of the time that repeats are made ahead, and only that much is left. A lander
becomes a home two hours into such a cut, as before. Two homes make the same plan.

**What is left.** With a period under about three minutes the repeats run out before the lander is a home. Those are then made late.

**Test.** `a_standing_plan_goes_on_without_the_rover_that_took_it` in crates/sim/tests/sim/standing/timing.rs.

**Cost.** Two homes more often make one repeat apart. If a kind's version changes between them, that number gets two plans.
