# empty-gather-accepted-in-large-fleet

**Found by** a tester that is a model, on real nodes with no fault.

**How it showed.** A rover sealed an empty prefix after a plan's definition had reached it, and before its tokens had. It ran a gather on no inputs, and that result was accepted and built on.

**Cause.** The skip was written once, when the last input became void, and there was no cell to write it in. With every input void, the task then counted as having them all.

**Fix.** A gather with no input left never counts as ready, and is skipped whenever its token comes.

**Test.** `a_gather_that_loses_its_last_input_before_its_token_comes_is_skipped` in crates/core/tests/nodes/large.rs failed before.

**Cost.** None.
