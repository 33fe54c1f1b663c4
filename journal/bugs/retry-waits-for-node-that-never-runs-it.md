# A retry waited for a node that would never run it

**Found by** the swarm, with seed 1000000128, and by a tester that is a model and read the code.

**How it showed.** A task had fewer than three nodes left to run it, and stayed `waiting` for good after one failure on each.

1. It could run on two nodes. One lost it once too often, and the other was destroyed and not retired.
2. Its program was installed on one or two nodes, and failed there.

**Cause.** A node that has failed a task gets another attempt only once every host has had one. `has_had_turn` took for a host every node that fits the task's needs and is not retired.

**Fix.** It no longer waits for a host that is gone, which means missed by its neighbours for the fleet's `silence`. Nor does it wait for one that lacks the program.
A node says that in its card of troubles, as a streak of no failures and no appetite, so no format changes. In a fleet of over 128 nodes a rover gets no cards from afar, and does not wait for nodes that it never hears of,
unless the task has needs. A node that is itself cut off takes nobody for gone, so it does not use up the attempts alone.

**Also seen.** `recall_failures` meant to take up a node's streaks after a restart, but the card had always been cleared by then. That code is deleted, and a restart ends a streak as before.

**Tests.** In crates/core/tests/nodes/failures.rs, `a_retry_does_not_wait_for_a_host_that_is_gone`, `nor_does_one_after_a_second_round_of_losses` and
`a_task_fails_though_fewer_than_three_nodes_have_its_program` failed before. Three beside them cover a node that is cut off, gets the program later, or is heard of late.

**Cost.** A card for each node that lacks a program. While a program is still on its way to the other nodes, a task can use all its attempts on the first that has it, and then needs a `retry`.
