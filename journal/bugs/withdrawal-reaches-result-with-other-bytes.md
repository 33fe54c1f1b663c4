# withdrawal-reaches-result-with-other-bytes

**Found by** a tester that is a model, on real nodes, in a trial of the fix for [withdrawn-twin-served](withdrawn-twin-served.md), which caused it.

**How it showed.** One plan accepted wrong bytes. Another's first run had the same, and was outvoted. Withdrawing the first withdrew the second's right result too.

**Cause.** A pair stayed *alike* whatever was accepted later.

**Fix.** It counts until both have accepted and are flagged.

**Wrong guess.** I first dropped it once both had accepted. The next tester showed withdrawn bytes served until somebody had compared the two (`withdrawn-twin-served-once-accepted`), which is now the end of
`a_withdrawal_of_a_result_that_is_not_accepted_reaches_its_equal_twin`.

**Test.** `a_result_is_not_withdrawn_with_a_twin_that_only_its_outvoted_run_equalled` in crates/core/tests/nodes/withdrawals.rs failed before.

**Cost.** None.
