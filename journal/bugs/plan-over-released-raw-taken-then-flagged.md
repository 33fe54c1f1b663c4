# plan-over-released-raw-taken-then-flagged

**Found by** a tester that is a model, on real nodes, in a trial of the fix for [raw-clash-hidden-by-release](raw-clash-hidden-by-release.md).

**How it showed.** A lander took a plan that made the name of raw data which it had released, and then flagged and refused the results.

**Cause.** It asked the names of released data about a put, and not about a plan.

**Fix.** It asks about both.

**Test.** `a_lander_refuses_a_plan_that_makes_the_name_of_raw_data_that_it_has_released` in crates/core/tests/nodes/names/released.rs failed before.

**Cost.** Such a plan, which 0.3.0 took, needs new names.
