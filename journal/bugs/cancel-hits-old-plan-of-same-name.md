# cancel-hits-old-plan-of-same-name

**Found by** a tester that is a model (planner), on real nodes at a728b13.

**How it showed.** A plan `daily` ran once, and the file was then submitted with `repeat`. `cancel daily` exited 0, went to the finished plan, and stopped nothing.

**Cause.** Any plan with the very name hid every standing plan.

**Fix.** It is [the same rule](cancel-hits-replaced-standing-plan.md): a name that fits both a plan and a standing plan, of which that plan is no repeat, is
refused, and the refusal gives both ids. Orders, their previews and `takeover` all ask one function.

**Test.** `an_order_goes_to_the_standing_plan_that_is_going_or_is_refused` in crates/corvid/tests/planner/standing.rs.

**Cost.** Such a name needs an id, or for the standing plan a number, as in `daily-12..`.
