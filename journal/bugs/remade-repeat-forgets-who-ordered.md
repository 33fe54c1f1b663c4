# A repeat that was made again forgot who had cancelled it

**Found by** a tester that is a model, on real nodes. `status` and `why` named nobody. [Its report](../../tests/bugs/remade-repeat-forgets-who-ordered/README) has the details.

**Cause.** The record stays under the id that it was given for, and only the new id was read.

**Fix.** The record of a repeat is that of all its rounds. Two plans of one file that differ in versions keep their own, since a planner can give an order for just one.

**Test.** The script showed it before. `what_a_planner_said_of_any_round_holds_for_the_last` in crates/core/tests/nodes/standing/renewals/rounds.rs checks it for each round, and failed before at its cancel.
