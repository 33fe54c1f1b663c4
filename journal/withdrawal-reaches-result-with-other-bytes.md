# withdrawal-reaches-result-with-other-bytes

**Found by** a tester that is a model, on real nodes, in a trial of the fix for [withdrawn-twin-served](withdrawn-twin-served.md), which caused it.

**How it showed.** One plan accepted wrong bytes. Another's first run had the same, and was outvoted. Withdrawing the first withdrew the second's right result too.

**Cause.** A pair stayed *alike* whatever was accepted later.

**Fix.** It counts only until both have accepted. They are then twins, or flagged.

**Test.** `a_result_is_not_withdrawn_with_a_twin_that_only_its_outvoted_run_equalled` in crates/core/tests/nodes/withdrawals.rs failed before.

**Cost.** None.
