# A bystander's old fleet file let one node outvote its whole run

**Found by** a tester that is a model, on real nodes.

**How it showed.** A rover had missed the fleet file that opened a kind to all nodes. It met a rover whose two runs differed. That one ran again, and its cut result was accepted.

**Cause.** Any node set `SOLE_HOST` by its own fleet file, and the mark is never taken back.

**Fix.** Only the run's node and the plan's minters set it. Witnesses do not give up on a task that only lacks the mark.
`may_judge_by_fleet_file` would not do, as it trusts a home whose old file has one host for the task.

**Test.** `a_bystander_with_an_old_fleet_file_lets_no_node_settle_its_own_runs` in crates/core/tests/nodes/unsure.rs.

**What it leaves.** Those nodes go by the file that they have. They cannot tell a later file that has not reached them from none.
