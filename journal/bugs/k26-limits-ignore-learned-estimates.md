# k26-limits-ignore-learned-estimates

**Found by** reading the code, as a suspicion in the list of known bugs.

**How it showed.** On a real node, six tasks that were planned at 1 s took 40 s each. A seventh, of 610 s, was then killed at
the default limit of 600 s, and failed. With the fix, the same steps gave its result. The output limit had the same flaw.

**Cause.** A job carried only the planner's estimates, so the default limits did not grow with what was learned.

**Fix.** A job also carries the learned estimate, and each default limit follows the greater of the two.

**Options that lost, and where else I looked.** Following only the learned one would tighten limits that the manual promises.
The fleet learns only from runs that end well. If every task of a class outlasts both 10 minutes and 20 times its estimate,
all still fail, with the limit as their reason; that is what the limit is for.

**Test.** `limits::default_limits_grow_with_what_the_fleet_has_learned` in `crates/runner/tests/tasks`, the unit test in
`runner/src/order.rs`, and `a_job_carries_the_runtime_that_was_learned_beside_the_planner_s` in
`crates/core/tests/nodes/failures.rs`.

**Cost.** A runaway of an underestimated class runs for longer before it is killed.
