# Repeats read a redo that was built on a withdrawn one

**Found by** a tester that is a model, on real nodes. Their results were born withdrawn, though the original was sound. [Its report](../../tests/bugs/repeats-read-withdrawn-redo/README) has the details.

**Cause.** Only the task itself was asked whether it was taken back.

**Fix.** [One chooser](../decisions/which-input-is-the-latest.md) takes a redo for no fitter than the redos that it is built on, in any plan.

**Test.** `a_redo_that_is_built_on_a_withdrawn_redo_is_passed_over` in crates/core/tests/nodes/standing/renewals/latest.rs failed before.
