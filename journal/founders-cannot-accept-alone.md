# founders-cannot-accept-alone

**Found by** a tester that is a model, on real nodes, in a trial of the fix for [a small fleet that grew](growing-fleet-splits-plan.md), which caused it.

**How it showed.** The two founders of a grown fleet were cut off, and named themselves as witnesses. Their result waited for the others, and `submit` had not warned.

**Cause.** Witnesses share their terms with every plan that has the same ones, and these are the fleet's default.

**What was done.** `submit` and the manual now say so. That is no cure. A second set of terms for the same witnesses would give one plan two deciders, since its id does not say whether they were named.

**Test.** `a_plan_that_names_just_the_founders_is_told_that_they_do_not_accept_alone` in crates/core/tests/nodes/founders.rs failed before.
`the_founders_of_a_grown_fleet_accept_alone_if_a_plan_names_them` is expected to fail.

**Cost.** A team of exactly the founders has to name another set.
