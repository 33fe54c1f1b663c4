# A corrected repeat that had begun missed a redo, unmarked

**Found by** a tester that is a model, on real nodes. The repeat waited for its frame while it was corrected and its table was redone. It ran on the old table with no note, and revising it again changed nothing. [Its report](../../tests/bugs/begun-correction-misses-redo/README) has the details.

**Cause.** A repeat that has begun was not made again for tasks that are replaced. That suits a revision of the input, which takes them along, but a redo takes nothing along. A repeat that a revision of another input had taken along missed the redo in the same way.

**Fix.** It is made again if a copy of one of its tasks may yet run, and no copy has a vote. That round records that the redo came in time, as [the rule](../decisions/what-a-repeat-is-meant-to-read.md) needs.

**Tests.** The script, and `a_repeat_that_has_begun_is_marked_unless_it_ran_before_the_redo` in crates/core/tests/nodes/standing/renewals/latest/missed.rs.

**Cost.** The copies [still do not follow by themselves](revised-repeat-misses-redo.md). `redo` warns only of corrections that have not begun.
