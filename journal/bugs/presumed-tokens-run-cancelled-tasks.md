# A group that has a plan without its tokens runs cancelled tasks

A model read it in the fix of [plan-without-tokens](plan-without-tokens.md).

**How it shows.** A plan is submitted and cancelled on a cut-off node. That node's only contact carries the definition, and ends before the tokens. Once the leases are over, the others run the tasks.

**Cause.** A cancel is a part of its task's cell, and so travels with the token. A presumed token has no orders.

**Fix.** A session or letter that carries a plan's definition and its cells sends their cancels first, as cells of their own. No message changes its form.

**Test.** `tasks_that_were_cancelled_before_the_plan_left_its_minter_never_run` in crates/core/tests/nodes/definitions/tokenless.rs failed before. None has letters.

**Cost.** Those cancels are sent twice.

**What is left.** Above 128 nodes, a node that does not follow a plan gets its definition and never its cells. If it has the inputs, and is cut off from all
followers for the fleet's `silence`, it runs cancelled tasks. A fix would send every cancel to every node, and was not tried.
`in_a_large_fleet_a_distant_keeper_of_their_inputs_runs_no_cancelled_tasks` is expected to fail.
