# Flags waited for an absent home

**Found by** a tester that is a model, with [a script](../../tests/bugs/flags-wait-for-absent-home/README).

**How it showed.** A distrusted rover was the home of its own wrong results, and was retired. They were never flagged.

**Cause.** Only a home flagged what was overdue.

**Fix.** So does a lander that stores the result, or any lander if the homes are rovers or retired. [The design](../decisions/doubts.md) has the rest.

**Test.** `later_results_are_flagged_and_earlier_ones_are_not_under_any_twists`, in crates/sim/tests/sim/distrusts.rs, with `AbsentHome`.

**Cost.** A lander that stores a result, and is cut off for 12 hours from the node that bears it out, flags it.
