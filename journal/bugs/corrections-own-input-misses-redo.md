# An input that only a correction had never followed a redo

**Found by** a tester that is a model, on real nodes. The repeat ran on the old table with no mark, and revising it again changed nothing. [Its report](../../tests/bugs/corrections-own-input-misses-redo/README) has the details.

**Cause.** A round has substitutes only for the standing plan's own inputs.

**Fix.** [The redos that are dated before the repeat ran](../decisions/what-a-repeat-is-meant-to-read.md) count, whichever rounds were made. The choice is made for the inputs of the repeat's corrections too.

**Tests.** The script, the model planners' stories in crates/wishes/src/redos.rs, and `an_input_that_only_a_correction_has_is_chosen_like_the_others` in crates/core/tests/nodes/standing/renewals/latest/missed.rs.
