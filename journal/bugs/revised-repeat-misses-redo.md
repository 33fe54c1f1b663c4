# A corrected repeat does not follow a redo of its input (partly fixed)

**Found by** a tester that is a model, on real nodes. The repeats around it read the redo, and `get --latest` served its result on the old input with no note. [Its report](../../tests/bugs/revised-repeat-misses-redo/README) has the details.

**Cause.** A correction is a revision, with its inputs spelled out. A redo replaces nothing, so nothing was outdated. Nor could revising it again take the redo up, since the repeat was not made again for tasks that were replaced.

**First fix.** A coming repeat is made again in any case, so revising it with the same file reads the redo. `redo` names the repeats that need this. But a node that had not heard of the correction could not warn, and reads said nothing.

**Second fix.** A corrected task is *outdated* while it reads what a later round of its repeat has given up, and so is all that is built on it. `--latest` then exits 1, as after a revision of the input.
It ends if the redo is withdrawn, or the repeat is revised again. This fix went by the last round alone, which gave two regressions and left two gaps. The third still went by rounds, and left four. [Dates](../decisions/what-a-repeat-is-meant-to-read.md) now answer it.

A correction may name a redo on purpose while its repeat reads that anyway. Revising it again would change nothing, so it would stay outdated after a second redo. The revision now lists such inputs as named.
Where that is missed, [revising it again ends the mark](upgraded-named-redo-stays-outdated.md).

**Tests.** The script, and in crates/core/tests/nodes/standing/renewals/latest.rs `a_correction_is_outdated_while_it_reads_what_its_repeat_no_longer_does` and the two beside it.

**Open.** The corrected tasks do not follow by themselves (`known_issue_a_corrected_repeat_takes_up_a_redo_by_itself`). These were argued, and not built:

| Option | What stands in the way |
| --- | --- |
| The home revises the repeat again | That forks with a planner's revision or another home's in any cut, and both sides then run. It is why [repeats are not revised by their homes](../decisions/repeats-follow-their-inputs.md#options) |
| `redo` also revises it | The corrected file is not stored, a node may not know the correction, and a withdrawal of the redo would have to revise it back |
