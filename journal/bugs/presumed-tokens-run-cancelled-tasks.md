# A group that has a plan without its tokens runs cancelled tasks

A model read it in the fix of [plan-without-tokens](plan-without-tokens.md).

**How it shows.** A plan is submitted and cancelled on a cut-off node. That node's only contact carries the definition, and ends before the tokens. Once the leases are over, the others run the tasks.

**Cause.** A cancel is a part of its task's cell, and so travels with the token. A presumed token has no orders.

**Fix.** A session or letter that carries a plan's definition and its cells sends their cancels first, as cells of their own. No message changes its form.

**Test.** `tasks_that_were_cancelled_before_the_plan_left_its_minter_never_run` in crates/core/tests/nodes/definitions/tokenless.rs failed before. None has letters.

**Cost.** Those cancels are sent twice.

**Above 128 nodes,** a node that did not follow a plan got its definition and never its cells, so it still ran cancelled tasks. [Every fact now goes to every node.](../decisions/every-fact-to-every-node.md)
`a_far_node_that_is_cut_off_for_days_runs_no_task_that_was_cancelled_before` in crates/sim/tests/sim/basins/topologies.rs fails on 0.7.0.
