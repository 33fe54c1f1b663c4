# verify-reruns-for-ever

**Found by** a tester that is a model, on real nodes.

**How it showed.** A `verify` task succeeded on one host and always failed on the other. It was run there without end, and `wait` never returned.

**Cause.** Three failures of that one task made a streak, and its first result then proved the node to blame. So every failure was excused.

**Fix.** A streak counts tasks, as the manual says, and not runs.

**Test.** The cases with 99 failures in `a_task_that_only_two_nodes_may_verify_ends_whichever_runs_fail` in crates/core/tests/nodes/dead_ends.rs.

**Cost.** A node that fails three or more such tasks is still to blame, as `nodes` shows, and they wait until it is mended.
