# Repeats missed the redo of a task that a revision had taken along

**Found by** a tester that is a model, on real nodes. Every later repeat was born withdrawn. [Its report](../../tests/bugs/repeats-miss-redo-of-follower/README) has the details.

**Cause.** A redo was judged by the outputs of the plan that its key names, which was the revision's first.

**Fix.** It is judged by its own outputs, less its name.

**Test.** `a_redo_of_a_task_that_was_taken_along_is_read` in crates/core/tests/nodes/standing/renewals/latest.rs failed before.
