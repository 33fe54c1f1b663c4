# A repeat that was made again twice was accepted twice

**Found by** a tester that is a model, on real nodes. Two corrections of an input fell in one cut, in which the repeat began. The same witnesses accepted the first round and the last. [Its report](../../tests/bugs/twice-remade-repeat-accepted-twice/README) has the details.

**Cause.** A new plan looked for rivals only among those that were not outvoted. So round 2 never met round 0, and when a vote brought that back, it seemed to have no rival with a result.

**Fix.** All plans of one file and the same witnesses are [one class](../decisions/rounds-are-one-class.md), whatever has become of each. No rule of voting changed: `may_back` and its model check already cover three plans.

**Test.** `only_one_round_is_accepted_whichever_a_side_of_the_cut_knew_last` in crates/core/tests/nodes/standing/renewals/rounds.rs failed before. So did the next, which delivers four rounds, a vote and an order in all 720 orders.

**Cost.** Each new round reviews all earlier ones. Results that were accepted twice stay so.
