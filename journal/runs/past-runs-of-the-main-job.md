# Past runs of the main job

These figures stood in the manual at 70231b3. "Now" and "this version" are builds up to 7a05c55, and "0.2.0" is 3942560. The runs of the nine
kinds of sol came just before the last small fix in 7a05c55. [The measurements](../../docs/measurements.md) have the current figures.

## Nine kinds of sol

Each has 60 rovers, 3 landers, 200,000 tasks a sol, and cuts of 2 to 30 hours. The last six also lose a rover. The figures are **simulated**, one
run a seed, as shares of the roofline for five seeds together. None of the seeds was used for tuning. Every audit was clean, no
raw data was refused, and no operator acted. Bold figures miss their aim.

| regime | what happens | 0.2.0 | now | seeds 31 to 35 | aim |
| --- | --- | --: | --: | --- | --: |
| `lander-lost` | A lander is destroyed, and a witness's team is cut off | 36.7% | 98.4% | 98.9, 98.7, 98.3, 99.1, 97.3 | 98% |
| `home-lost` | The lander that took the plan is destroyed | 30.0% | 98.1% | 97.2, 99.3, 98.4, 99.3, 96.5 | 97% |
| `home-down` | It is down for 14 hours | 98.6% | **98.9%** | 97.8, 98.8, 99.3, 99.3, 99.0 | 99% |
| `cut-off-teams` | Two teams submit their own plan, and are cut off unforeseen | 88.2% | **97.7%** | 97.0, 98.1, 98.1, 99.5, 96.0 | 98% |
| `tactical` | Every task is due 4 hours after its frames | 86.8% | **93.9%** | 93.3, 93.6, 93.2, 93.5, 95.8 | 95% |
| `overload` | Twice the runtimes | 94.2% | **95.6%** | 96.6, 96.9, 97.5, 94.1, 93.5 | 99% |
| `thin` | A tenth of the link rates | 94.9% | **97.3%** | 96.0, 96.4, 96.8, 99.6, 97.6 | 99% |
| `reference` | An ordinary sol | 99.0% | **99.1%** | 98.2, 99.2, 99.5, 99.4, 99.1 | 99.8% |
| `reference`, two sols | Two of them | 99.1% | **99.1%** | 99.9, 99.1, 99.5, 99.2, 97.7 | 99.8% |
| `dense` | Far more contacts; of the ceiling | 99.0% | **98.8%** | 97.8, 97.8, 99.1, 99.2, 99.9 | 99.8% |

The scenarios and their rooflines came from a separate generator and solver of the same shape, so the commands above give other
counts. The bound of [`tools/roofline.py`](../../docs/rehearsing.md#scenarios) is looser, by 0.6% in `thin` and up to 3% in `tactical`. For `home-lost` the bound is that of
a plan submitted at the node that took over.

Means of the same runs, with 0.2.0 in brackets. The last column is against 0.2.0.

| regime | repeated slot time | raw saved | late for votes | payload, times the raw data | metadata a task, kB | priorities 7 and 8 on time |
| --- | --: | --: | --: | --: | --: | --: |
| `lander-lost` | **2.4%** (2.5%) | 99.8% (99.8%) | 0.06% (54.62%) | 4.0 (4.7) | 1.3 (1.9) | +91.4% |
| `home-lost` | 1.9% (0.1%) | 99.9% (85.6%) | 0.57% (0.17%) | 4.1 (7.9) | 1.5 (17.3) | +130.9% |
| `home-down` | **2.1%** (0.8%) | 100.0% (99.9%) | 0.02% (0.07%) | 4.5 (7.3) | 2.0 (7.1) | +0.5% |
| `cut-off-teams` | **4.1%** (1.7%) | 100.0% (100.0%) | 0.04% (9.60%) | 4.0 (4.8) | 1.3 (1.9) | +14.8% |
| `tactical` | **2.0%** (9.8%) | 99.9% (99.9%) | 0.17% (0.58%) | 4.2 (5.4) | 1.7 (2.5) | -0.2% |
| `overload` | 1.8% (2.4%) | 99.9% (99.9%) | 0.00% (0.32%) | 4.2 (5.3) | 1.6 (2.7) | +0.1% |
| `thin` | 0.3% (0.5%) | 93.7% (91.8%) | 0.04% (0.10%) | 2.2 (2.0) | 1.3 (1.9) | +2.2% |
| `reference` | 0.9% (1.1%) | 99.9% (99.9%) | 0.01% (0.09%) | **3.9** (4.9) | 1.3 (2.0) | +0.1% |
| `reference`, two sols | 1.2% (0.6%) | 99.7% (99.7%) | 0.02% (0.09%) | 3.8 (4.8) | 1.2 (1.8) | +0.0% |
| `dense` | 1.8% (2.6%) | 100.0% (100.0%) | 0.00% (0.01%) | 4.2 (7.1) | 3.5 (7.1) | -0.1% |

The aims are at most 2% of slot time repeated, and a payload of 3.3 times the raw data in `reference`. Second copies and the
two copies on landers alone take 2.7 times.

## What is still lost

| regime | where the shortfall is |
| --- | --- |
| `reference`, `home-down`, `cut-off-teams` | Teams that hear of the plan late, or whose last way home is missed or full. [Standing plans](../../docs/planning.md#repeat-a-plan-every-sol) recover much of the first. An heir cannot tell a cut-off team from a dead one, which causes the repeats. |
| `dense` | Mostly teams that hear of the plan late. On three of the five seeds, 0.2.0 had more on time. |
| `tactical` | Slots. The roofline puts high priorities off until the last second that gets them home. Nodes keep a margin, and a perfect forecast adds only half a point. |
| `overload` | Work on teams in cuts that nobody foresaw, or behind full links. A perfect forecast adds 1 to 1.8 points. |
| `thin` | Full links out of teams. Strict priority on links costs about one point. |

[The journal](../decisions/prices.md) has the experiments behind these.

## Waits

The policy schedules for deadlines, so work with slack can wait. In `reference`, the top priority's median wait is 1.8 to 2.4
times the least that the contacts allow, which **misses** the aim of 1.5. Its p99 is 1.0 to 1.4 times the least.

Around the loss of a lander, these are the median seed's p50 and p99 waits of results, in hours. The wait *during* it is that of the tasks
that were waiting in the outage, as [the report](../../crates/audit/README.md#failures) defines it.

| regime | before | during | after | until acceptance resumed, min | until the takeover, min |
| --- | --: | --: | --: | --: | --: |
| `lander-lost` | 0.7, 5.3 | 15.7, 32.2 | 1.9, 25.4 | 11 (2 to 39) |  |
| `home-lost` | 0.7, 5.3 | 14.0, 32.0 | 1.6, 24.4 | 24 (16 to 41) | 106 (106 to 156) |
| `home-down` | 0.7, 5.3 | 11.6, 31.2 |  | 24 (16 to 41) | 106 (106 to 156) |

## On real processes

The first seeds above, as 63 processes behind the link emulator at `time_scale` 200, which takes 11 minutes. Each run had a virtual
machine with 8 AMD EPYC cores and its disk to itself. For each seed, 0.2.0 ran first and this version later, on the same machine. The figures are shares of the roofline, in percent.

| regime | 0.2.0 | now | simulated | largest rover and lander, MB | processor time, s (0.2.0) |
| --- | --- | --- | --- | --- | --- |
| `tactical` | 85.6, 85.3, 83.8 | 92.1, 90.4, 91.1 | 93.3, 93.6, 93.2 | 49, 110 | 1,981 (2,224) |
| `thin` | 94.3, 89.6, 95.1 | 94.7, 96.1, 96.3 | 96.0, 96.4, 96.8 | 48, 92 | 1,973 (1,438) |
| `lander-lost`, twice | | 95.6, 98.8 | 98.9 | 49, 119 | 1,650 |
| `home-lost` |  | 97.0 | 97.2 | 47, 116 | 1,568 |

No run lost data, accepted a second result or gave a wrong answer. But at this time scale the minute of [promise 5](../../docs/promises.md#5-agreeing) lasts 0.3 s,
and two runs missed it and exited 1. In the second `tactical` run that happened in 2 of 2,419 contacts, while a node waited for a processor. The first `lander-lost` run
lost a quarter of its processor time to its host, and missed it in 221 of 2,093. The second, on another machine, was clean.
At `time_scale` 120, the second and third `tactical` seeds were clean, with 92.8 and 92.7.

## Acceptance

These are simulated on the contacts of the [reference survey](past-runs-of-the-main-job.md), with 3,000 small tasks and 24
seeds. Each gives the minutes from a result's arrival at its home until it is accepted there, as the
median seed's p50 and p99. The fault comes 7.4 hours into the sol.

| Fault | Before it | The next six hours | Later | Seeds in which acceptance stopped for over four hours |
| --- | --- | --- | --- | --- |
| None | 0, 39 | 0, 32 | 0, 33 | 0 |
| The home restarts | 0, 39 | 0, 35 | 0, 32 | 0 |
| A lander is destroyed, and a witness's team is then cut off | 0, 39 | 1, 47 | 0, 45 | 0 |
| Two teams with a plan of their own are cut off from 4 to 34 hours | 0, 48 | 0, 38 | 0, 43 | 0 |
| The home is down for 14 hours | 0, 48 | nothing arrives | 0, 31 | 1 |
| The home is destroyed; counted at the node that took over | nothing arrives | 0, 70 | 1, 47 | 1 |
| A lander is destroyed, and the home restarts ten minutes later | 0, 41 | 3, 50 | 0, 41 | 4 |

[The journal](../decisions/acceptance-by-terms.md) compares other numbers of witnesses, which the
`deputies` and `notes` [settings](../../crates/policy/README.md#settings) choose.

## A lost home

These are simulated, on surveys of 63 nodes and 200,010 tasks. The lander that took the plan is destroyed, or is
down for 14 hours, at 0.3 sol. Shares are of a bound that a scheduler with perfect foresight could not pass.

| The home is | On time, six draws | Worst draw | Raw data saved | Duplicate work | Metadata a task |
| --- | --: | --: | --: | --: | --: |
| destroyed | 99.3% | 98.5% | 99.6% or more | 1.6%; 2.4% at worst | 1.3 kB |
| down for 14 hours | 99.3% | 97.7% | 99.7% or more | 1.6%; 2.3% at worst | 1.5 kB |

To try it, add a `destroy` fault for `lander-1` to a scenario from `corvid gen`, and read
[`failures`](../../crates/audit/README.md#failures) in the report of `corvid sim`.

## Standing plans

These are simulated, on five surveys of 63 nodes with 200,010 tasks in each of three sols. The figures are the tasks on
time in the second and third sols, as shares of a bound that a scheduler with perfect foresight could not pass.

| The plan is | All five | Each |
| --- | --: | --- |
| submitted each sol | 98.0% | 99.6, 99.7, 95.5, 96.8, 98.5% |
| a standing plan | 99.2% | 99.9, 99.7, 98.7, 98.4, 99.4% |

Over 24 sols with 13 nodes, each sol's mean rejoin stayed between 3.8 and 4.5 kB. A rover's ledger grew from 7 to 41 kB.

## The outlook

In 36 simulated plans on 63 nodes, asked halfway to the last deadline, the median error was 3.2% of the tasks and the
worst 11%. The range held the truth in 32, and its median width was 12.6%. With short deadlines it is about 5% too hopeful.
[The journal](../decisions/outlook.md) has each regime, and `corvid sim` [reports the figures](../../crates/audit/README.md) for any scenario.

## The dead rover

The basin, its cuts and its forecast are those of `corvid gen`. Rover 1 passes 1,000 frames to a
lander. The lander then submits 5,000 tasks of 30 s over them, and work that fills 70% of every
other rover's slots until the same deadline. Rover 1 hears of its tokens from a passer-by, over a
link too slow for one pack, so it cannot hand them on. Then it goes silent, which the forecast does
not foresee.

`drills dead-rover --seeds 101,102,103,201,202,203` (60 rovers; each row is 30,000 tasks in six basins):

| rover | deadline | fewest held | on time | worst seed | ran twice in one group | ran more than twice | wasted slot hours |
| --- | --- | --- | --- | --- | --- | --- | --- |
| dead | 6 h | 5000 | 98.1% | 88.5% | 136 | 0 | 0.2 |
| dead | 12 h | 5000 | 100.0% | 100.0% | 0 | 0 | 0.1 |
| dead | 25 h | 5000 | 100.0% | 100.0% | 0 | 0 | 0.1 |
| dead | 37 h | 5000 | 100.0% | 100.0% | 11 | 6 | 0.1 |
| cut off 8 h | 6 h | 5000 | 100.0% | 100.0% | 22 | 19 | 16.0 |
| cut off 8 h | 12 h | 5000 | 100.0% | 100.0% | 0 | 0 | 9.6 |
| cut off 8 h | 25 h | 5000 | 100.0% | 100.0% | 0 | 0 | 0.0 |
| cut off 8 h | 37 h | 5000 | 100.0% | 100.0% | 0 | 0 | 0.0 |
| cut off 30 h | 6 h | 5000 | 100.0% | 100.0% | 267 | 267 | 42.1 |
| cut off 30 h | 12 h | 5000 | 98.8% | 92.8% | 0 | 0 | 41.4 |
| cut off 30 h | 25 h | 5000 | 100.0% | 100.0% | 61 | 61 | 41.8 |
| cut off 30 h | 37 h | 5000 | 100.0% | 100.0% | 4 | 0 | 31.2 |

- *Held* is read from the rover's own ledger as it goes silent. The audit checks that no claim comes
  early, and that no lease is shorter than the time to run its lot, or to the deadline if sooner.
- The two *groups* are the silent rover and all other nodes. The others also meet only now and then,
  so two of them can claim one token before either hears of the other.
- *Wasted* hours are second and later runs, for one basin. The 5,000 tasks take 41.7 slot hours.

| aim | result |
| --- | --- |
| 99% on time if the rover is dead | Met from 12 h on. **Missed** at 6 h, on one seed of the six. |
| Under 1% of tasks run twice in one group | Met in every row. |
| 99% run at most twice if it is cut off | Met in every row. |

A small basin is far less steady. With `--rovers 12` and the same six seeds, a dead rover's tasks on time are 96.3%, 100%,
85.7% and 100% at the four deadlines. The worst seed has 14.5% at 1 sol, and up to 8.1% of a row's tasks run twice in one group.

### Against one lease length

A case is one of four deadlines (6 h, 12 h, 1 sol, 1.5 sol) with a death or a cut of 2, 4, 8, 16 or
30 h. Figures are means over 72 cases. "Whole fleet" adds the other rovers' 1,900 tasks.

`drills leases --rovers 20 --plot journal/waste-and-lateness.svg`:

| claims | lease | late | wasted slot hours | late, whole fleet | wasted slot hours, whole fleet |
| --- | --- | --- | --- | --- | --- |
| priced | default | 0.36% | 12.8 | 171 | 20.2 |
| last-moment | default | 0.08% | 12.3 | 147 | 22.7 |
| on-expiry | 1 h | 0.00% | 23.8 | 168 | 53.4 |
| on-expiry | 2 h | 0.07% | 20.3 | 175 | 45.0 |
| on-expiry | 4 h | 8.27% | 17.8 | 586 | 39.7 |
| on-expiry | 8 h | 18.09% | 14.7 | 1079 | 31.6 |

![Waste against lateness](waste-and-lateness.svg)

The aim is at most half the waste of the best fixed length that has as many tasks on time. Of those
tried, that is 2 h. The default wastes 45% as much in the whole fleet, and 63% as much on the silent rover's own tasks, which
**misses**. Of those tasks it leaves 0.3% more late than that lease does.

## The eviction storm

Sixty rovers with 2 GB disks each cache the same twelve maps of 100 MB. No lander is in reach, so
the rovers have the only copies. In one minute every instrument makes 1.2 GB, and in the next 30 h
another 0.4 GB. *Apart*, no rover has a link. *Together*, they stay linked in a ring.

`drills storm`:

| rovers | seed | evicted in the first minute | copies before, after it, at the end | fewest copies of a map | raw items | refused | saved |
| --- | --- | --- | --- | --- | --- | --- | --- |
| apart | 101 | 60 | 720, 420, 180 | 7 | 4872 | 0 | 4872 |
| apart | 102 | 60 | 720, 420, 180 | 5 | 4872 | 0 | 4872 |
| apart | 103 | 60 | 720, 420, 180 | 9 | 4872 | 0 | 4872 |
| together | 101 | 60 | 720, 370, 143 | 6 | 4872 | 0 | 4872 |
| together | 102 | 60 | 720, 368, 144 | 3 | 4872 | 0 | 4872 |
| together | 103 | 60 | 720, 365, 136 | 5 | 4872 | 0 | 4872 |

`corvid gen --eviction-storm` is harsher: the disks hold two sols of frames with 1.5% to
spare, and no rover meets a lander for 14 h. Such rovers keep little for each other, so fewer of their frames are saved.

### Cache policies

Each rover has room for about 20 of 100 libraries, and reads five an hour by Zipf's law for 72 h.
The landers have no slots. The figures are the share of reads that had to be fetched. `frequent` is the default.
It beats `fifo` in every mix, and is within 0.3 points of the best.

`drills cache --rovers 12`:

| skew | what is popular | fifo | lru | frequent |
| --- | --- | --- | --- | --- |
| 0.7 | stays | 65.8% | 62.9% | 61.0% |
| 0.7 | changes every 24 h | 66.1% | 63.7% | 62.8% |
| 0.7 | changes every 6 h | 69.0% | 68.6% | 68.9% |
| 1 | stays | 48.8% | 43.9% | 42.4% |
| 1 | changes every 24 h | 49.6% | 45.9% | 45.3% |
| 1 | changes every 6 h | 56.2% | 55.6% | 55.4% |
| 1.3 | stays | 30.2% | 25.7% | 25.0% |
| 1.3 | changes every 24 h | 32.2% | 29.3% | 29.6% |
| 1.3 | changes every 6 h | 42.0% | 41.8% | 41.5% |

## c7897c5 against 3942560

These scenarios have the shape of `corvid gen`'s regimes, but other draws than those of docs/measurements.md. Seeds 41 to 45 were
first run on the finished code. The table is simulated, and gives shares of the roofline, or of the ceiling for `dense`.

| regime | 3942560 | c7897c5 | each seed | repeats |
| --- | --: | --: | --- | --: |
| `lander-lost` | 37.8 | 98.7 | 98.7, 99.9, 98.0, 97.6, 99.2 | 2.6% |
| `home-lost` | 32.5 | 99.1 | 100.0, 98.9, 97.9, 98.5, 100.0 | 1.6% |
| `home-down` | 99.2 | 99.2 | 100.0, 99.3, 98.1, 98.7, 100.0 | 1.7% |
| `cut-off-teams` | 88.7 | 98.8 | 99.2, 98.8, 98.0, 98.7, 99.3 | 3.5% |
| `tactical` | 86.0 | 93.6 | 94.5, 92.7, 94.3, 90.9, 95.1 | 1.6% |
| `overload` | 96.4 | 98.2 | 99.0, 98.8, 97.0, 97.3, 98.8 | 0.8% |
| `thin` | 96.6 | 97.9 | 99.1, 99.2, 97.8, 95.5, 97.7 | 0.2% |
| `reference` | 99.4 | 99.3 | 100.0, 99.6, 97.9, 99.1, 100.0 | 0.9% |
| `reference`, two sols | 99.5 | 99.6 | 99.7, 99.9, 99.8, 99.3, 99.2 | 1.2% |
| `dense` | 99.6 | 99.6 | 99.2, 99.3, 99.8, 99.8, 99.9 | 1.3% |

These seeds are kinder than 31 to 35. On those, `home-down` is at 98.8, and `cut-off-teams` at 97.8.

The next table is of 63 real processes on seed 41, with the builds in turn on each machine. `reference` and `thin` ran on three machines of 8 cores at a
time scale of 200. `tactical` ran three times on one of 32 cores, at 240, for its first 17 hours.

| regime | build | on time | mean CPU, s | late agreements in each run | largest rover, MB |
| --- | --- | --- | --: | --- | --: |
| `reference` | `first-e2e` | 186,031; 185,945; 186,006 | 2,052 | 8, 0, 27 | 50 |
| | 3942560 | 189,010 each time | 1,781 | 21, 0, 0 | 39 |
| | c7897c5 | 189,010; 189,009; 189,010 | 1,715 | 3, 1, 0 | 48 |
| `thin` | 3942560 | 182,136; 182,021; 182,171 | 1,491 | 0, 0, 0 | 38 |
| | c7897c5 | 184,233; 184,514; 184,186 | 1,865 | 0, 1, 0 | 46 |
| `tactical` | 3942560 | 123,583; 123,197; 123,689 | 1,685 | 0, 0, 0 | 44 |
| | c7897c5 | 133,404; 133,070; 133,548 | 1,895 | 0, 0, 0 | 58 |

In `tactical` the median wait doubled, since work with time to spare now gives way. At the 17th hour, 83% of raw data was on two nodes other than its
maker, against 91%. On 8 cores, one `tactical` run of another draw fell 6.7 points short of its simulation, on a host that stalled for 568 mission seconds. We did not trace that.
