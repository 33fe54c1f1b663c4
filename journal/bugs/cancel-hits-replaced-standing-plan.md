# cancel-hits-replaced-standing-plan

**Found by** a tester that is a model (planner), on real nodes at a728b13.

**How it showed.** A standing plan was cancelled and submitted again, corrected, under its name. A later `cancel` exited 0, went to the old one, and left
the new one running, for about half of all files.

**Cause.** Of two standing plans with one name "the later" was meant, and that went by when the first repeat begins. With `start`, two plans of one day tie.

**Fix.** No order of plans is guessed any more. A name means the one standing plan that it fits and that is going, or the only one that it fits, and is otherwise
refused. A range such as `daily-15..` now also fits a plan that begins at 20. Since a refusal needs a way out, a repeat's id and `..` names that repeat and all later ones.

**The option that lost.** Recording when each was submitted. That needs a new field, and `retry daily` would still guess between two stopped plans.

**Test.** `an_order_goes_to_the_standing_plan_that_is_going_or_is_refused` in crates/corvid/tests/planner/standing.rs.

**Cost.** `retry` of a name whose standing plans are all stopped needs the id, if there are several.
