# A skipped task whose only run was lost stays local

A developer that is a model found it with a test, beside [skipped-task-stays-saved](skipped-task-stays-saved.md).

**How it shows.** A rover tells of a run, and loses its disk before the result or the frame has left it. A seal then leaves the frame out. Two days later the task is still `local`, which `wait` waits for.

**Cause,** by reading. Only a claim gives up on an unsaved run, and nobody claims a skipped task.

**Fix.** A node that lacks its own unsaved result of a skipped task marks that run as passed over. The task reads as `skipped` once each of its runs is
unsaved, and so marked or made by a retired node. The mark frees no votes, so a copy that turns up can still be accepted.

**Option that lost.** Calling every skipped task without a saved run `skipped`. `wait` would then succeed while a sound result is still on its way from a rover.

**Test.** `a_task_is_skipped_whose_only_run_was_heard_of_and_lost_with_its_frame` in crates/core/tests/nodes/seals/between_runs.rs failed before. No test has a retired maker, or rot.

**Cost.** If a copy left the rover before the loss and nobody has heard of it, the task reads as `skipped` until it comes.
