# A cancel was lost when its repeat was made again twice

**Found by** a tester that is a model, on real nodes. A cut-off rover cancelled a coming repeat, which ran all the same. [Its report](../../tests/bugs/twice-remade-repeat-loses-cancel/README) has the details.

**Cause.** Orders were copied only to a rival that was not outvoted, and the only rival of round 0 was round 1.

**Fix.** All rounds are [one class](../decisions/rounds-are-one-class.md), so each passes its orders to the one that stands.

**Test.** `what_a_planner_said_of_any_round_holds_for_the_last` in crates/core/tests/nodes/standing/renewals/rounds.rs failed before.
