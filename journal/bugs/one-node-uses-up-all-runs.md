# One node's cut outputs failed a task that others could run

**Found by** the swarm, in seed 2000451146. A model traced it.

**How it showed.** A rover whose runs were unsure ran a task five times, and each gave other bytes. The witnesses gave the task up, though no other node had tried it.

**Wrong guess.** That nodes disagreed about a revision. `Replacement(Disagreement)` in the report means that runs differ.

**Cause.** One node's repeats counted towards the five differing results after which a task is given up.

**Fix.** After five, that node stops repeating, and the task waits for another. It is given up if there is none, or once five nodes differ.

**Tests.** The seed failed before. `another_node_has_a_turn_at_a_task_of_which_one_has_cut_every_output` in crates/core/tests/nodes/unsure.rs stages it.

**Cost.** A program whose bytes always vary may run nine times, not five.
