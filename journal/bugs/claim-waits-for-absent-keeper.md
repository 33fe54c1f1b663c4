# claim-waits-for-absent-keeper, and inputs-only-on-throttled-nodes

**Found by** a tester that is a model, on real nodes. Both are holes in the fix of
[inputs-only-on-slotless-nodes](inputs-only-on-slotless-nodes.md).

**How it showed.** The holder was cut off and its lease had ended. The input lay on a lander without slots and on a rover that was away
or throttled to 0, or on two throttled landers. The task, due in 4 hours, was still waiting after 12, beside two idle rovers.

**Cause.** A node with the input did not mark the task stranded while another keeper seemed fit, and a keeper seemed fit until it was
overdue, which takes a rover 30 hours. Throttles were not looked at: not for the node itself, the keepers, or the policy's heir.

**Fix.** A node that has the input and cannot run the task waits for the keepers for an eighth of the plan's span at most, whatever keeps
them from claiming. It does not wait for one that is as silent as a missed holder. `View::has_slots` counts throttles, for the mark and for
the choice of an heir. The mark now only adds an heir: a keeper keeps its place. Only tasks whose leases have ended are looked at, as before.

**Wrong guess.** That the mark was enough. With it, the throttled home became the heir, and a holder that fell silent after the plan
was submitted was still waited for past the deadline.

**Tests.** The two `a_task_is_claimed_in_time_though_…` in crates/sim/tests/sim/claims.rs.

**Cost.** A keeper and the added heir may both claim a stranded task. One sol of the reference basin (seed 41) gives the same summary
with and without the fix: 190,082 tasks on time, and 0.65% of slot time in duplicates. It says little of fleets with many slotless or throttled keepers.

**A second run.** One whose holder was lost still missed its deadline if the only keeper in reach had made the first run. Letting that keeper
mark the task did not help by itself, since the policy then chose it as the heir. Now a node that has had its turn marks the task, and is no heir.
`a_second_run_is_claimed_though_the_keeper_in_reach_made_the_first` shows it. The same holds for a retry.
