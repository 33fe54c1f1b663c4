# A task waited for a faster peer that may not run it

**Found by** a tester that is a model, on real nodes. [Its report](../../tests/bugs/task-waits-for-peer-that-may-not-run-it/README) has the details. It came with 4cdb068e, and was in no release.

**How it showed.** An idle rover held back a task of 50 minutes that only it may run. The task was due in an hour, and was accepted after 63 minutes.

**Cause.** A slow task was held for a quarter of its runtime as soon as a faster peer was in reach. Nothing asked whether that peer could take it.

**Fix.** The rule is undone, since it had [a worse fault](slow-rovers-hand-all-to-one-fast-node.md) too. That page has the cost. A task is again held only once it is earmarked for the peer.

**Tests.** The script, and `a_task_does_not_wait_for_a_faster_peer_that_may_not_run_it` in crates/sim/tests/sim/scheduling/urgent.rs, which fails with the rule.
