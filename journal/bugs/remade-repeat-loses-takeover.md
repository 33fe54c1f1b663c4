# A takeover was lost when its repeat was made again

**Found by** a tester that is a model, on real nodes. A cut-off rover took a coming repeat over, and never got its results. [Its report](../../tests/bugs/remade-repeat-loses-takeover/README) has the details.

**Cause.** A takeover passed along the repeats in the order of number and id, so it missed a new round with a lower id.

**Fix.** An outvoted plan passes its chosen home to the winner, by the function that passes it to the next repeat.

**Test.** The script showed it before. `what_a_planner_said_of_any_round_holds_for_the_last` in crates/core/tests/nodes/standing/renewals/rounds.rs checks it for each round, and failed before at its cancel.
