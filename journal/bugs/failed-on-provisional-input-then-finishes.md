# A task read `failed` on a provisional input, and then finished

Closed by [failure is voted on](../decisions/failure-is-voted-on.md).

**Found by** a tester that is a model.

**How it showed.** The first run of a `verify` task was garbage, and the nodes for its second run were cut off. A task of another plan read it, and failed on three nodes.
`wait` exited 1. At the next contact the sound result was accepted, and the reader ran again by itself and finished.

**Cause.** `pardon_failures` gives those attempts back once a run of the input loses. `Chances::dead_end` did not know of that.

**Fix.** In `inspect/pardons`: while an input of such a task has a result that is on its way to a verdict, the task is judged as if it had been pardoned. It reads `waiting`, and `why` names the input.
It reads `failed` once its inputs are accepted with no loser, or have themselves failed or been cancelled. If the input is stuck, so is the task. Nothing is stored.

**The same for disputes.** The swarm's seed 73000588 showed a task whose five runs all differed. It read `failed` until their input lost, which refused them all, and was then accepted.
So results on such an input are left out of the verdict too. Such a task reads `saved` meanwhile.

**Tests.** `a_task_has_not_failed_while_the_input_that_it_failed_on_may_lose` and the three after it, in crates/core/tests/nodes/dead_ends.rs.
`failures_on_an_input_that_is_then_refused_do_not_count` held a run back until the reader read `failed`. It now does so until the reader has failed three times.

**Cost.** A broken program reads `failed` only once its inputs are accepted, which in a cut-off team without witnesses is after the cut. `retry` works meanwhile, but does not count the task.
A plan's status takes one more pass over its open batches on the node's thread, and looks up the inputs of each such task. The outlook still counts the task as failed.

**Still open.** A run can be found to have lost after its task was accepted, if no node had both until then. Its readers read `failed` meanwhile.
Acceptance drops the other runs from a task's cell, and a failed run does not record what it read. So no node but the one where it failed can tell this from a failure on the accepted bytes.
Two fixes were weighed, and no code was tried. Giving such attempts back at every acceptance runs each broken task of a chain six times. Waiting for the word of the failing nodes makes `wait` hang on a broken program
for as long as one of them is away. `a_task_has_not_failed_while_the_run_that_it_read_is_uncompared` in the same file is expected to fail.
