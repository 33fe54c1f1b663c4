# Repeats read an old redo in place of a later correction

**Found by** a tester that is a model, on real nodes. They read the revision's copy of the redo, with the old arguments. [Its report](../../tests/bugs/old-redo-undoes-correction-in-repeats/README) has the details.

**Cause.** A candidate had the date of the revision that last copied it, and a tie went to the follower.

**Fix.** [One chooser](../decisions/which-input-is-the-latest.md) dates a task by the plan in which a planner wrote it, and a redo of an earlier text is out of date.

**Test.** The script, and `a_corrected_task_beats_the_copy_of_an_earlier_redo` in crates/core/tests/nodes/standing/renewals/latest.rs. `a_correction_beats_a_later_redo_that_had_not_heard_of_it` failed before too, and shows a case that no date can settle.
