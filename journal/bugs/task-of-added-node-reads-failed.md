# A task for an added node read `failed` where the fleet file lacked that node

**Found by** a tester that is a model, on real nodes.

**How it showed.** A plan named a node that was just added. On a node that could not yet write the new fleet file, `wait`
exited 1 and `why` said that no node was left, while the task ran and was accepted.

**Cause.** A node looked for a host in its own fleet file only.

**Fix.** It gives no verdict on hosts or versions while it knows of a node that its file lacks and that is not retired:
one that the task names, that holds it, or that it has heard of. So a task that needs the added node's size is covered too.

**Test.** `a_task_for_an_added_node_has_not_failed_where_the_fleet_file_lacks_that` in crates/core/tests/nodes/founders.rs
failed before.

**Cost.** On such a node, a task that truly has no host reads `waiting` until the new file is taken up.
