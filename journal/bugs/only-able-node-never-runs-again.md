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
