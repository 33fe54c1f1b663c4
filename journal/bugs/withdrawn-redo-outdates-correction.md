# A withdrawn redo left a right correction outdated

**Found by** a tester that is a model, on real nodes. A corrected repeat missed a redo, which was withdrawn after the repeat had run. `--latest` still refused its result, and the advised revision built it on the withdrawn redo. The refusal was a regression of d2827e97. [Its report](../../tests/bugs/withdrawn-redo-outdates-correction/README) has the details.

**Cause.** The mark and `revise` both took the repeat's last round for what it should read. No round is made once the repeat has run. So revising an uncorrected repeat that had run on a withdrawn redo also read that again.

**Fix.** Both ask what the repeat is meant to read now, by [the rule](../decisions/what-a-repeat-is-meant-to-read.md). The mark also ends when a correction of the input beats the redo.

**Tests.** The script, and `the_mark_ends_when_the_redo_loses_its_place_after_the_repeat_has_run` and the two after it in crates/core/tests/nodes/standing/renewals/latest/missed.rs.
