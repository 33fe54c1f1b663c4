# After a mismatch, two equal runs on one node could be accepted

**Found by** a reviewer that is a model, on reading. Release 0.4.0 required two nodes after any mismatch. In 0.5.0, a node that made all of a task's results could outvote an unsure run of its own.
So a whole run lost if two others on its node were cut at the same byte, though other nodes could have run the task.

**First attempt.** Requiring two nodes of every task. One that only one node can run then failed for good after a single disturbed run, so that was undone.

**Fix.** A flagged task needs two nodes, unless a run has the mark `SOLE_HOST`. That is set when [the plan, or every fleet file, allows no other host](old-fleet-file-lets-one-node-outvote.md).

**What no rule can do.** With one host, the runs A, B, B look the same whichever bytes are whole. Such a task either rests on that node or fails. It is flagged.

**Tests.** `a_whole_run_wins_though_its_node_then_cuts_two_at_the_same_byte`, in crates/core/tests/nodes/unsure.rs, failed before. The test after it covers a retirement.

**Cost.** A node whose two runs differ waits until another host has run the task, or all others are retired. The mark takes the last free bit of a result's marks.
