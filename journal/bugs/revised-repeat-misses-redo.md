# A corrected repeat does not follow a redo of its input (partly fixed)

**Found by** a tester that is a model, on real nodes. The repeats around it read the redo, and nothing said that this one did not. [Its report](../../tests/bugs/revised-repeat-misses-redo/README) has the details.

**Cause.** A correction is a revision, with its inputs spelled out. Nor could revising it again take the redo up, since the repeat was not made again for tasks that were replaced.

**Fix.** A coming repeat is made again in any case, so revising it with the same file reads the redo. `redo` names the repeats that need this, as a revision of the input does.

**Test.** The script, and `a_corrected_repeat_takes_up_a_redo_when_it_is_revised_again` in crates/core/tests/nodes/standing/renewals/latest.rs.

**Open.** The corrected tasks do not follow by themselves (`known_issue_a_corrected_repeat_takes_up_a_redo_by_itself`), and a node that has not heard of the correction cannot warn. The home could revise the repeat again unasked, but that forks with a planner's revision or another home's in any cut, and both sides then run.
That is why [repeats are not revised by their homes](../decisions/repeats-follow-their-inputs.md#options). It was argued, and not built.
