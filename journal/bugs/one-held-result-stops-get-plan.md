# One held result stopped a whole `get --plan`

**Found by** a tester that is a model, with [a script](../../tests/bugs/one-held-result-stops-get-plan/README).

**How it showed.** One result waited for another plan's file. `get --plan` exited 3 at once, and wrote none of the others.

**Cause.** `catching_up` once meant the whole node, so the writer gave up at the first. [A fix](unread-upstream-plan-serves-withdrawn.md) then gave that code to single names.

**Fix.** Such a name counts as one that is not here yet. A node that is wholly behind still refuses the listing, which comes first.

**Test.** CI runs the script, which fails without the fix.
