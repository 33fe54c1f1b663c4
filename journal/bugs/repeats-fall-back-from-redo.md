# Repeats fell back from a redo after a revision of a third plan

**Found by** a tester that is a model, on real nodes. The revision took along both the task and its redo, and the ids decided between the copies. [Its report](../../tests/bugs/repeats-fall-back-from-redo/README) has the details.

**Cause.** Both had the revision's date.

**Fix.** [One chooser](../decisions/which-input-is-the-latest.md) gives a copy the date of what it copies. That also holds for a task that its own file runs again only because an input changed.

**Test.** `a_redo_outlasts_revisions_that_only_take_its_task_along` in crates/core/tests/nodes/standing/renewals/latest.rs failed before.
