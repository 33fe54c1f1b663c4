# `get --follow` left out the doubts of earlier passes

**Found by** a tester that is a model, with [a script](../../tests/bugs/follow-undercounts-doubts/README).

**How it showed.** It reported no result in doubt, where `tasks` marked three.

**Cause.** Each pass counts afresh, and takes the marks of what is already written from the listing. That row had two of the three marks that do not cause a second read.

**Fix.** The row has the third too. Flags and withdrawals already cause a second read.

**Test.** CI runs the script, which fails without the fix.
