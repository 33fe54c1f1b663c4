# Urgent work beside bulk

## The problem

A rover that waits for its hazard map cannot drive. A tester that is a model built a fleet of 18 nodes in four teams, with speeds of 0.25 to 5 and bulk
work of priority 3 in 70% of the slots. About 107 bursts each end in a map of priority 9, which is due ten minutes after the frames. Half were late, and one in ten by hours.
No regime of `gen` could show it, since none had over 16 deadlines. Traces gave four causes, and [witnesses](urgent-plans-of-one-rover.md) were a fifth.

1. A plan with over 16 deadlines had each rounded down by up to an eighth of the time from its *submission*. So work was late before its frames existed.
2. Work was shared only on a status, which came every two minutes for a plan that was submitted hours ahead.
3. A slow node started a task the moment it was ready, and the market saw no loss in that while the task itself was on time.
4. Late work fell below all timely work.

Figures are simulated, with builds that are only lightly optimised. Seeds 1 and 2 were for design, and the tables have 21 to 23 unless they say otherwise.

## What each change gains

| Drives submitted ahead, due in ten minutes | Maps on time, of 320 | Median wait, by seed |
| --- | --: | --- |
| Before | 164 | 634, 555, 602 s |
| Rounding by the time that is left | 274 | 413, 436, 433 s |
| That, and a price for a slow run | 290 | 421, 435, 435 s |
| Rounding, and offers at once | 319 | 394, 306, 396 s |
| Those, and leaving a task for a faster peer | 319 | 190, 155, 144 s |
| Those, the price, and an hour's grace | 319 | 82, 78, 75 s |

Submitted at each burst, all 320 are on time, with a median of 41 to 53 s. With three minutes, 298 are on time ahead and 309 live. The last rule of
[a near miss](#a-near-miss) came after these runs. With it, on seeds 31 to 33, all 312 maps are on time ahead, with medians of 74 to 84 s. With three minutes, 298 are ahead and 309 live.

## Rounding

A node keeps a lane for each deadline, shows all its lanes to every choice, and sends them in every status. So they must stay few.

The first trial rounded all of a plan's deadlines again every 7.5 minutes, on every node, and worked out all loans of urgency again each time. With hundreds of deadlines it took three times the CPU.
Now loans and labels have the exact deadline, and only the holder rounds, as it files a duty. That also covers amended and lent deadlines. The grid is a timing wheel:
its step is a power of two, and all tasks at one point are reviewed together when the time that is left has halved.

| The same 11,561 tasks, seed 21 | On time | CPU |
| --- | --: | --: |
| The bulk has one deadline | 11,558 | 18 s |
| It has 3,377, before | 11,261 | 27 s |
| It has 3,377, now | 11,561 | 27 s |

I expected the grid alone to do. But `tactical` with up to 39 s added to each block's deadline still lost 0.37 points on seed 1, since clusters of deadlines moved by up to half an hour.
A task now takes the first *real* deadline at its point of the grid. That costs no lane, and seed 21 gives 79.98% of the ceiling scattered, against 79.88% unscattered.

## Offers, and faster peers

A quicker pace for the whole fleet was as punctual, but more than doubled the metadata. The trial offered work that was due within 15 minutes. That would close packs and open a market at every step of a plan
of tiny tasks, so the rule is now relative to the period of statuses, and offers are paced. With 32 periods in place of 8, seed 1 gained one map, which is noise.

The trial held a task for as long as statuses renewed its earmark, which has no bound. It is now held once. Work that arrives ready is passed on at once only to a much faster peer, so it cannot go round.
Without that, seed 1 lost two maps of 104 at three minutes.

The trial's price was on a run's whole time, and cost `tactical` 0.3 points. It is now on the time beyond the faster party's, which is nothing among equals.

## A near miss

The fleet has 1.6 times the work that it can do, and maps are due in one minute, so that most miss. Seed 21.

| Option | Maps on time, of 107 | Median wait | 9 in 10 within | Other tasks on time | `tactical --team-plans --mixed-deadlines` |
| --- | --: | --: | --: | --: | --: |
| None | 5 | 16,289 s | 37,803 s | 17,187 | 84.99% |
| Late work of priority 9 is always worth about as much as timely work of 5 | 45 | 285 s | 12,581 s | 17,463 | 84.81% |
| An hour's grace as priority 8, due in minutes | 5 | 352 s | 429 s | 17,155 | 84.99% |
| The same as priority 5 | 6 | 367 s | 466 s | 17,153 | 84.99% |
| Both | 47 | 202 s | 461 s | 17,477 | |
| **Both, with the price only in the last 15 minutes** | 41 | 138 s | 352 s | 17,469 | 84.76% |

I took the grace for the whole answer. A price alone leaves a long tail, since nothing gives way to late work and nobody hurries it. But the price also had 40 more maps on time:
the market allows up to 80 s for packing, so it gives up on work that can still make it. So both are in, and the price holds only in the last quarter of an hour.
[Without that limit](urgent-work.always.patch) it also goes to work that is sols late. The limit did not win back the last column's 0.2 points, as I had expected. On seed 22 that regime lost nothing. With two thirds of `tactical`'s tasks at priority 9 and longer meshes, the first four options were within 0.2 points.

## The regime `drives`

Each team has speeds from 0.04 to 4, every rover resets three times a sol, and the bulk has hundreds of deadlines. Half of the teams submit ahead. `--groups 1` leaves almost no bulk.

| Urgent tasks on time | Alone, before | Beside bulk, before | Alone | Beside bulk |
| --- | --: | --: | --: | --: |
| 20 rovers, seed 1, 14,231 tasks | 52.1% | 25.3% | 88.7% | 87.8% |
| 20 rovers, seed 22, 7,570 tasks | 34.9% | 15.2% | 54.5% | 52.9%, and 54.0% with that last price |
| 60 rovers, seed 21, 202,498 tasks | | | 65.0% | 60.2%, without it |
| The same with `--groups 20 --grain 10` | | | 65.0% | 63.1%, with it |

The first row's run beside bulk took 132 s of CPU, against 205 s before. What stays late is mostly not the scheduler's. Of the 871 late tasks of 60 rovers alone on seed 21, 629 have no path and 39 no frame.
Another 183 are late for votes. Of their 24 maps, 15 were made by a rover that met no team mate, so they could not be saved. For nine, two of five rovers were cut off and a third then restarted, which is
[K8](../bugs/k8-acceptance-waits-for-witnesses.md). On seed 2, two of a team's first three rovers were cut off from the start, so its first term could not open.

At full size, most of what the bulk cost came in two teams after their driver was back from a cut of hours. Tasks were ready beside a linked team mate, and waited behind the bulk.
[A second reader](#a-second-reading) followed that up. The table's plans named no witnesses, under [a rule that is gone](urgent-plans-of-one-rover.md).

## Other regimes

With `--rovers 20 --groups 20 --grain 10` on seed 22, twelve had the same number of tasks on time as before, but for one task fewer in `earth`. They were `reference`, `overload`, `thin`, `dense`, `cut-off-teams`, `lander-lost`,
`home-down`, `earth`, `rich-chains`, `orbiter-only`, `--unequal` and `--team-plans`. So had `tactical` with 60 rovers on seed 21. On seed 1 it lost 0.07 points.
Only `--team-plans` has priority 9, and so was run again with the last price. It gained one task.

## Real nodes

Four processes with speeds of 0.04 to 4 ran for 29 minutes in real time, with stand-in programs and full slots. A map was due three minutes after each of 24 bursts.
Before, 20 were on time, and with these changes 24. That was before the last price. The simulator gave the same two numbers, and both audits were clean. So short a plan has a quick pace and little rounding, so this shows only the third cause.

## A second reading

A tester that is a model, and wrote none of the above, found two faults besides [the witnesses](urgent-plans-of-one-rover.md).

**A driver that is back from a cut.** The chance of getting home went by a link's mean wait, even while the link was up. A cut of four hours in ten makes that 48 minutes, so work that is due in ten had no chance, and was priced as late.
On four linked nodes with no forecast, maps took about four minutes. After such a cut, none of eight came within 20 minutes at priority 8, and three did at priority 9. So the price for a near miss had not covered it.
Now a result that is made while the links to its home, and to a third node, are likely to last counts as sure to get there. The test's maps are all on time.

| On time | Without that rule | With it |
| --- | --: | --: |
| The fleet of 18, seeds 41 to 43: maps due in ten minutes, of 321, ahead and live | 321, 321 | 321, 321 |
| Their median waits, ahead | 70 to 86 s | 70 to 86 s |
| Maps due in three minutes | 306, 318 | 314, 319 |
| `drives` at full size, seed 41: urgent tasks alone, and beside the bulk | 59.5%, 59.4% | 59.7%, 59.4% |
| The maps' median wait there, beside the bulk | 187 s | 149 s |
| Its other tasks, when those runs stopped after 0.52 sols | 109,098 | 108,588 |
| `drives` with 20 rovers, seed 22: urgent tasks, and the others | 462, 6,224 | 464, 6,219 |
| 20 rovers, seed 42, of the ceiling: `cut-off-teams`, `thin`, `tactical` | 79.25, 98.09, 83.41% | 79.25, 98.09, 83.47% |
| `tactical --team-plans --mixed-deadlines` | 88.88% | 88.98% |

So on seed 41 the bulk costs the urgent tasks 0.3 points. Seed 21, where it cost 4.8, was not run again, and seed 41 may just be kinder. Nor do I know whether the 510 other tasks are made up by the end of the sol.

**A clock that was ahead.** A node that started weeks ahead rounded its deadlines as long past, and was to look again weeks later. Once its neighbours had outvoted the clock, those tasks stayed late: 1 of 19 was on time.
Every duty is now dated again when mission time steps, and all 19 are. Loans are too, though no test showed harm without that.

| Also tried, in simulation | What happened |
| --- | --- |
| The fast neighbour has no room for the input | The map is on time |
| It is destroyed a few seconds after the frame | The map takes 14 minutes, and so misses its ten |
| All work at priority 9, seed 42 | `thin` has 97.97% of the ceiling and `tactical` 84.50%, against 98.23% and 84.29% in 0.6.0 |
| Whether that starves the saving of raw data, in `thin` | 3,765 items are saved, against 3,763 at the usual priorities. The median takes 4.8 hours, against 4.2 |
| 4,000 tasks, each amended to its own deadline | All are accepted. The run took two to seven times as long as with one, on a loaded machine |
