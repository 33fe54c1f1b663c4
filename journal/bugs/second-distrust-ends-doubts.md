# A second `distrust` ended the doubts of the first

**Found by** a tester that is a model, with [a script](../../tests/bugs/second-distrust-ends-doubts/README).

**How it showed.** The order was given on two landers that had not met. What the rover made in between was never in doubt.

**Cause.** The ruling and its time were one value, of which the last writer won. A later verdict hid an earlier order likewise.

**Fix.** A node's rulings are a set, cut back to the last other ruling. Distrusts in a row hold from the earliest, and a verdict adds to them. [The design](../decisions/doubts.md) has the rest.

**Test.** `distrusts_in_a_row_hold_from_the_earliest_however_they_meet` and `a_later_verdict_does_not_hide_a_distrust`, in crates/ledger/src/ledger/trust.rs, and the twist `SaidTwice`.

**Cost.** Disk format 1.9 and wire 9.

**Wrong guess.** Writing the order's time into the verdict needs no new format. But the checks' own rules would then take it for their verdict, and look back a sol before it.
