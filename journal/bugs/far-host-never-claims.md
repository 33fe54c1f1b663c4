# A task's only other host never claimed it from afar

**How it showed.** A tester that is a model found it on real nodes, in a fleet of 129. The holder was destroyed, and the idle host in another basin never ran the tasks.

**Cause.** Only a node that followed a plan could claim its tasks, and nothing made a host follow.

**Fix.** [Every fact now goes to every node.](../decisions/every-fact-to-every-node.md)

**Test.** `a_far_host_claims_the_task_of_a_lost_one` in crates/sim/tests/sim/basins/topologies.rs fails on 0.7.0.
