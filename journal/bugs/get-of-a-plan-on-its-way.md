# `get --plan` called a plan that was on its way bad input

**Found by** a tester that is a model, on real nodes.

**How it showed.** On a node that had yet to hear of the plan it exited 2, where `get NAME` waits and exits 3.

**Cause.** A node cannot tell such a plan from a mistyped one, and the command took it for the second.

**Fix.** It waits up to `--timeout` for the plan and its tasks, and then exits 3.

**Elsewhere.** `status`, `wait` and the orders still exit 2, which the manual now says. `wait` has no timeout by
default, so it would hang on a typing error.

**Test.** `getting_a_plan_that_has_yet_to_arrive_is_not_bad_input` in crates/corvid/tests/planner/scripts.rs failed before.

**Cost.** A mistyped plan takes 30 seconds to fail. The wait for results begins after the wait for the plan.
