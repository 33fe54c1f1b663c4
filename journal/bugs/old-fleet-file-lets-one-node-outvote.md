# A bystander's old fleet file let one node outvote its whole run

**Found by** a tester that is a model, on real nodes.

**How it showed.** A rover had missed the fleet file that opened a kind to all nodes. It met a rover whose two runs differed. That one ran again, and its cut result was accepted.

**Cause.** Any node set `SOLE_HOST` by its own fleet file, and the mark is never taken back.

**First fix.** Only the run's node and the plan's minters set it. Their files can be old too, and no node can tell a later file that has not reached it from none.

**Fix.** Only facts that cannot be outdated make a sole host: the plan's own `nodes`, less the retired. Whatever else rules out a second host now fails the task,
which takes a majority of its witnesses and gives no wrong bytes.

**Argued, and not built.** Each witness could hold the mark against its own file. A majority with an old file would still accept, the node's own feed would still
announce the result, and taking the mark back needs a bit that a result's marks do not have.

**Tests.** `a_bystander_with_an_old_fleet_file_lets_no_node_settle_its_own_runs`, `nor_does_an_old_fleet_file_on_the_node_itself` and
`and_at_once_if_their_kind_allows_no_other`, in crates/core/tests/nodes/unsure.rs.

**Cost.** If only its kind keeps a task to one node, and that node's runs are unsure, one disturbed run fails it. `redo` runs it afresh. Naming the node in the plan avoids that.
