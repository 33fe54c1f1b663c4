# A bystander's old fleet file let one node outvote its whole run

**Found by** a tester that is a model, on real nodes.

**How it showed.** A rover had missed the fleet file that opened a kind to all nodes. It met a rover whose two runs differed. That one ran again, and its cut result was accepted.

**Cause.** Any node set `SOLE_HOST` by its own fleet file, and the mark is never taken back.

**First fix.** Only the run's node and the plan's minters set it. Their files can be old too, and no node can tell a later file that has not reached it from none.

**Second fix.** Only the plan's own `nodes`, less the retired, made a sole host. One disturbed run then failed every task that only its kind tied to one unsure node.

**Fix.** The plan's `nodes` still do at once. Otherwise each node that knows of the mismatch, and whose own file allows no second host, says so in the task's cell.
The run is marked once every node that is left has. Files only move forward, so when the first of them spoke, no file in the fleet allowed a second host.
The word is a `SeeDeadEnd` vote under `TermId::NONE`, which counts in no term and needs no new format. If a node stays away past the deadline, and for the `silence`, the task fails.
At first a late or retried task was given up on before their words had come.

**Argued, and not built.** A majority of the witnesses can have an old file. A digest of the file in each profile would not do either, since news that a node is up can outrun its profile.

**Tests.** `a_bystander_with_an_old_fleet_file_lets_no_node_settle_its_own_runs`, `nor_does_an_old_fleet_file_on_the_node_itself`,
`a_node_settles_its_own_runs_if_every_fleet_file_allows_no_other` and the three after it, in crates/core/tests/nodes/unsure.rs.
