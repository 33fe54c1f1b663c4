# A file that only dropped a task was refused

**Found by** a tester that is a model, on real nodes. One side of a cut had dropped a task that the other revised, and no file could settle that. [Its report](../../tests/bugs/known-drop-crossing-revision-refused/README) has the details.

**Cause.** A revision is a plan, and a plan had to have a task.

**Fix.** A revision may have none.

**Test.** `a_drop_that_crossed_a_revision_is_settled_by_the_file_that_dropped_it` was expected to fail. The model planners now give such files too, and have lost their excuse for the refusal.
