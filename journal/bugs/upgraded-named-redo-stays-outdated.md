# A correction of 0.7.0 that names a redo stayed outdated for good (partly fixed)

**Found by** a tester that is a model, on real nodes. After an upgrade and a second redo, `--latest` refused the result, and the advised revision changed nothing. It was a regression of d2827e97. [Its report](../../tests/bugs/upgraded-named-redo-stays-outdated/README) has the details.

**Cause.** Release 0.7.0 did not record that the planner had written the redo's name. Nor did the next, at first, if that redo had a revision. So the input passes for a substitute, and a new revision kept the task, as its text was the same.

**Fix.** A revision does not keep a task that has this mark, unless its result cannot be made again. The new task belongs to the last round, which has given nothing up.

**Tests.** The script, and `revising_again_ends_the_mark_of_a_correction_that_names_a_redo` in crates/core/tests/nodes/standing/renewals/latest/missed.rs.

**Second fix.** A revision now [lists the redos that it was given](../decisions/what-a-repeat-is-meant-to-read.md), so one that its file names is never marked (`a_correction_that_names_a_revised_redo_is_not_marked`).

**Open for corrections of 0.7.0.** The right result is refused by `--latest` until the planner follows the advice, and is then made once more (`known_issue_a_named_redo_of_an_earlier_release_is_not_marked`).
No fix is possible: 0.7.0 made the same plan of a file that named the redo and of one that did not, and stored no file. The second must be marked. A read without `--latest` works.
