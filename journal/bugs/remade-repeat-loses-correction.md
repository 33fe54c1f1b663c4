# A correction of a repeat was lost when that was made again several times

**Found by** a tester that is a model, on real nodes. `--latest` served a result of the argument that had been corrected. [Its report](../../tests/bugs/remade-repeat-loses-correction/README) has the details.

**Cause.** A revision was led from its round to the next only, which was outvoted itself. So the last round kept the uncorrected task.

**Fix.** `outvoted_by` names the member of the [class](../decisions/rounds-are-one-class.md) that stands, in one step.

**Test.** `a_correction_of_a_repeat_outlasts_any_number_of_rounds` in crates/core/tests/nodes/standing/renewals/rounds.rs failed before.
