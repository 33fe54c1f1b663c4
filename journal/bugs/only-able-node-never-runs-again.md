# The only node that could run a task never made a third run

**Found by** a tester that is a model, on real nodes. It came with the fix of [one-node-outvotes-its-own-run](one-node-outvotes-its-own-run.md).

**How it showed.** Only one node had the program, or a disk that held the input. Its two runs differed, and the task stayed `saved, flagged` for good.

**Cause.** `SOLE_HOST` was set by the task's needs alone.

**First fix.** A host did not count if it lacked the program by its last word, or if its `storage` was below the size of the inputs.
Such news [can be outdated](old-fleet-file-lets-one-node-outvote.md), and one node then outvoted itself.

**Fix.** The same judgement now ends the wait, and accepts nothing. Until the deadline another node may still get the program. After it, the witnesses give up on the task.
They take the maker's word, since it alone may know the size of the inputs.

**Test.** `runs_that_differ_fail_at_the_deadline_if_no_other_node_has_the_program` in crates/core/tests/nodes/unsure.rs. The script's `--large` covers the disk.

A host that is in contact counts only if it has room for the inputs that it lacks, which
`runs_that_differ_fail_at_the_deadline_if_the_only_other_host_is_too_full` in crates/sim/tests/sim/second_runs.rs covers. One that is away is waited for, as it may have room.

## It failed for the absence of a bystander

A task that every fleet file ties to one node needs [the word of all nodes](old-fleet-file-lets-one-node-outvote.md) before that node may settle its runs. After the deadline, a word was waited for only from nodes that had been heard of
within 15 minutes. So one rover in an ordinary cut failed a correct task that it had no part in.

**Fix.** The word is waited for until its node has been unheard of for the `silence`. To go on without it would let a node outvote itself again, and to retry when it comes would let a `failed` task finish.

**Test.** `and_when_one_node_says_so_only_after_a_long_cut` failed before. `but_the_task_fails_if_that_node_stays_away` replaces the test that asked for the failure at the deadline.

**Cost.** Beside a dead node that is not retired, such a task reads `failed` up to a `silence` later. It still waits for absent nodes, as the price of never accepting a cut result.
