# A task failed while its sound result was crossing

**Found by** a tester that is a model, [beside another fix](long-run-loses-its-lease.md#what-is-left). One side of a cut had an unsaved result, and the other had claimed the task and failed it three times.
When they met, the witnesses gave the task up before the bytes had crossed.

**Cause.** A claim gives up on unsaved results, so that the task runs again. Witnesses took that to mean that the result was lost, though the claimer could not know.

| Option | Verdict |
| --- | --- |
| Wait while the maker is linked to the witness | Argued. It misses a maker two hops away, and waits for good for one that has lost the result |
| The maker says that it still has it | Argued. That word races with the votes |
| The maker says that it sees a dead end, as a witness does | Argued. That word needs a term, and other rules read it as a word about fleet files |
| **Witnesses wait, and the maker says if it is lost** | Chosen. It marks the run as deleted, so no format changes |

The wait also ends when the maker is retired, or unheard of for the `silence`. Meanwhile the task reads `local`. No rule of voting changed, only when a witness sees a dead end.

**The same mark elsewhere.** `retry` refuses a cancelled task whose result was deleted, since it would not run again. One on which a claim gave up does run again, so that refusal now leaves it out.

**Cost.** If the maker has died, such a task reads `failed` up to a `silence` later.

**What is left.** Witnesses that hear of the failures before they hear of the result still give up, since nothing tells them of it. By reading, so do those that no longer find the task's version or a host for it. Both take a `retry`.

**Tests.** [The script](../../tests/bugs/known-task-fails-beside-sound-result/README), and `a_result_on_its_way_outweighs_the_failures_of_a_later_claim`, which failed before. The two tests after it end the wait in each way.

## The wait hid the failures

Meanwhile `why` spoke only of the second copy, and `retry` said that it changed 0 tasks, though it gave the task its attempts back. The same held of a task that waited for its retrial or for room, and `why` hid those waits behind a result that needed a second run.
One question now serves all: whether the task needs a run, and has no attempt left. `meanwhile_its_failures_are_told_and_a_retry_counts_it` in crates/core/tests/nodes/dead_ends.rs failed before.
