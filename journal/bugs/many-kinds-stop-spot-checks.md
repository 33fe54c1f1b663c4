# Many kinds stopped the checks

**Found by** a tester that is a model, with [a script](../../tests/bugs/many-kinds-stop-spot-checks/README).

**How it showed.** With 70 kinds in turn, 4,400 wrong results were accepted and none was checked.

**Cause.** A card has 32 sheets, and each new kind took the place of the oldest, with its count toward the 50 and its differences.

**Fix.** A kind without a sheet is counted on another's. Only a check replaces a sheet, the count stays, and sheets with differences go last. [The design](../decisions/doubts.md) has the rest.

**Test.** `results_are_drawn_from_more_kinds_than_a_card_holds`, in crates/sim/tests/sim/checks.rs.

**Cost.** None.
