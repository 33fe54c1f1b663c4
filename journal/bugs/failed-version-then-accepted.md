# failed-version-then-accepted

**Found by** a tester that is a model, on real nodes.

**How it showed.** A kind's version was raised while a rover was cut off with a task. The home called the task failed, and `wait` exited 1. The rover came back with the old program's result, which was accepted.

**Cause.** A version counted as gone once this node and its linked peers lacked it.

**Fix.** The task's holder must also have been heard of since this node started on its fleet file, or be gone.

**Test.** `a_task_of_an_old_version_has_not_failed_while_its_holder_may_be_running_it` in crates/core/tests/nodes/dead_ends.rs failed before.

**Cost.** Such a task reads `waiting` for up to the fleet's `silence`, and again after a restart until the holder is heard of. A holder that comes back after longer can still bring a result.
