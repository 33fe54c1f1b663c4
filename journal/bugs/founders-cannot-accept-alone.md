# founders-cannot-accept-alone

Closed by [escrow of the right to accept](../decisions/escrow-of-acceptance.md#the-founders).

**Found by** a tester that is a model, on real nodes, in a trial of the fix for [a small fleet that grew](growing-fleet-splits-plan.md), which caused it.

**How it showed.** The two founders of a grown fleet were cut off, and named themselves as witnesses. Their result waited for the others, and `submit` had not warned.

**Cause.** Witnesses share their terms with every plan that has the same ones, and these are the fleet's default.

**What was done.** `submit` and the manual now say so. That is no cure.

**The attempt.** A plan that names just the founders got them in reverse order, and so a panel of its own. With that the founders accepted alone, and of the core's 173 tests of nodes only the one for the warning broke. It was not kept, because the order is part of the plan's id.
A file that 0.3.0 has stored would become a second plan, with its own accepted results, on any upgraded node that has yet to hear of the first. That is so in every fleet of two or three whose plans name all its nodes, grown or not. Keeping the id would give one plan two deciders.
Shared terms cannot serve either: if the founders are a majority, the others are never one without them.

**Wrong guess.** This file once said that a plan's id does not tell whether its witnesses were named. It does.

**Test.** `a_plan_that_names_just_the_founders_is_told_that_they_do_not_accept_alone` in crates/core/tests/nodes/founders.rs failed before.
`the_founders_of_a_grown_fleet_accept_alone_if_a_plan_names_them` is expected to fail.

**Cost.** A team of exactly the founders has to name another set.
