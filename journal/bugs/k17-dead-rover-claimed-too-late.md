# K17: a dead rover's tasks are claimed too late

A short queue in a foreseen cut is now [left to its holder](../decisions/repeats-and-storms.md).

**Found by** the `dead-rover` drill. All figures here are simulated.

**How it showed.** With 60 rovers and a deadline of 12 hours, seed 411200 had 25.3% of the rover's 5,000 tasks on time. With twelve rovers, six of seeds 1 to 36 missed 99%, and the worst had 5%.

**Cause.** There were two. Both were found by printing the home's ledger every half hour, and the heir's estimates.

1. In the worst seed the forecast had the rover's team cut off from hour 6 to hour 17, and the deadline was at 18. The rover died as the cut began. The heir took a foreseen silence for proof of life, put the chance of a delivery at 98% for eleven hours, and made its first claim with an hour left. But a cut hides a loss, foreseen or not.
2. With twelve rovers the home meets another node about once an hour. Claims were timed for the last tasks to end shortly before the deadline. In seeds 4, 8 and 10 all had run in time, and some 200 lacked one more contact for their votes or their way home.

**Fix.** A silent holder is doubted alike whether or not its cut was foreseen. The margin grows by twice the time that the home takes to confirm a result. Claims are still put off for as long as the deadline allows, and none comes before its lease has ended: `Clocks::claim` decides that, and did not change.

| twelve rovers, 12 h, seeds 1 to 36 | on time | worst seed | ran twice in one group |
| --- | --: | --: | --: |
| before | 96.04% | 5.0% | 1,480 |
| trust the forecast only if the queue fits the holder's own slots | 99.02% | 78.3% | 1,533 |
| never trust it | 99.85% | 96.0% | 1,939 |
| that, and twice the margin for every fleet | 99.98% | 99.4% | 2,232 |
| that, and a margin by the home's contacts in its place (chosen) | 100% | 100% | 2,466 |
| claim when the lease ends | 100% | 100% | 26,809 |

**The wrong guess** was the second row, which is the rule of `claims=last-moment`. Once part of the queue is claimed the rest fits, and the heir trusts the forecast again.

**Cost.** A team that is alive in a foreseen cut now has its work repeated, if the cut ends after the heir's last moment. The heir cannot tell the two cases apart, so no rule gets one right without paying for the other.

| | before | after |
| --- | --: | --: |
| 60 rovers, seeds 41 to 45, dead, 12 h: on time | 85.1% | 100% |
| the same, cut off for 8 h: wasted slot hours | 12.0 | 13.2 |
| the same, cut off for 30 h, due in 37 h: wasted slot hours | 27.4 | 35.3 |
| twelve rovers, seeds 101 to 124, cut off for 8 h, 12 h: wasted slot hours | 11.2 | 15.9 |
| reference survey, seeds 1 to 3: wasted slot hours in all | 167 | 366 |
| the same: tasks not on time, of 1,200,060 | 114,136 | 114,240 |

**What is left.** On seeds 101 to 136, which had no part in the choice, twelve rovers went from 95.45% to 97.22%. All but seed 119 now reach 99%. There every task has run by hour 12.5, and none gets more than three votes, whenever it is claimed. That is a wait for witnesses, as in [K8](k8-acceptance-waits-for-witnesses.md). With twelve rovers and a deadline of 6 hours, 86.7% are on time against 83.4%, and seven of 24 seeds miss 99%. Those were not traced.

**Test.** `a_rover_that_dies_in_a_foreseen_cut_is_claimed_from_in_time` and `a_dead_rovers_tasks_are_on_time_with_a_deadline_of_12_hours` in crates/drills/tests/drills.rs. The second was expected to fail, and has the same seeds and limit.

## Six hours, traced

With twelve rovers and 6 hours, seven of seeds 101 to 124 missed 99% at b518101f. A model printed the home's ledger and claims for six of them.

| Tasks on time, of 5,000 | 107 | 109 | 111 | 114 | 115 | 116 | 119 | All 24 | Slot hours repeated |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| Before | 3,926 | 3,840 | 1,862 | 3,023 | 4,740 | 1,353 | 0 | 103,744 | 16.6 |
| **Less doubt for work beyond the holder's slots** | 4,488 | 3,899 | 1,862 | 3,984 | 4,998 | 1,530 | 0 | 105,761 | 16.4 |
| An heir claims when the lease ends | 5,000 | 3,172 | 2,622 | 4,394 | 5,000 | 1,869 | 0 | 106,996 | 290.3 |
| Every node does | 5,000 | 3,224 | 2,728 | 4,483 | 4,994 | 2,996 | 0 | 108,425 | 561.7 |

**Partly fixed.** No claim was weighed until the heir doubted the holder by 0.2, which took two hours. That is the price of a repeat, but work that a cut-off holder cannot get to is not repeated. For it 0.05 now does.
`work_that_its_holder_could_never_do_alone_is_claimed_on_less_doubt` failed before. On seeds 131 to 154, which were not tuned on, 119,710 became 119,794. With 12 hours, all of seeds 131 to 142 were on time before and after.

**Open.** Five seeds miss even if all claim as soon as the lease allows. In 109, 116 and 119 every task has run before the deadline, and its result or its votes lack a contact. In 119 the open term has lost its majority, as in [K8](k8-acceptance-waits-for-witnesses.md).

**The regimes.** This, [the change for short cuts](a-short-cut-repeats-work.md#the-large-repeats-traced) and [that for a lone home](lone-home-waits-after-one-contact.md) were measured together, with `--rovers 20 --sols 1 --groups 20 --grain 10` and seeds 8801 and 8802.
The storm had four sols. The full size was not run.

| Regime | Change in tasks on time | Slot hours repeated, in both |
| --- | --- | --- |
| `reference`, `thin`, `drives`, `cut-off-teams`, `home-down` | None | Within 0.4 |
| `tactical` | None | 43.5 to 48.3 |
| `overload` | +2 and +1, of 6,710 | 58.6 to 55.9 |
| `lander-lost` | -10 and 0, of 6,710 | The same |
| `storm` | -7 and -13, of 26,840 | 75.1 to 77.4 |
