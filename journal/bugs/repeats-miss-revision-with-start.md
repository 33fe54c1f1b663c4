# Repeats missed a revision of a plan with a start

**Found by** a tester that is a model, on real nodes. They went on reading an earlier redo. [Its report](../../tests/bugs/repeats-miss-revision-with-start/README) has the details.

**Cause.** A plan was dated by its header, which for a timed plan has its start.

**Fix.** [One chooser](../decisions/which-input-is-the-latest.md) takes the recorded submission.

**Test.** The script, and `a_corrected_task_beats_the_copy_of_an_earlier_redo` in crates/core/tests/nodes/standing/renewals/latest.rs, with and without a `start`.
