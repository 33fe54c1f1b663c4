# released-raw-hides-clash-with-plan

**Found by** a tester that is a model, on real nodes, before the release of 0.4.0. [An earlier fix](raw-clash-hidden-by-release.md) missed it.

**How it showed.** Two of four landers took raw data, built on it and released it. The other two accepted other bytes under that name as a task's result. Nothing was flagged when all met.

**Cause.** The roll of a released pack was published only if rival bytes came to that node. The result had other keepers, so it never came.

**Fix.** As for a stored pack, the roll is published if a plan makes one of its names. Each new plan is held against the names that were released.

**Test.** `a_result_is_compared_with_raw_data_that_other_landers_have_released` in crates/core/tests/nodes/names/released.rs.

**Cost.** On a lander or archive, a new plan takes one look-up for each of its tasks or for each released name that is kept, whichever are fewer.
