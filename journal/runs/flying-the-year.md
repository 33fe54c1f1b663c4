# Flying the year

[Another page](../decisions/a-year-beside-the-dead.md) has what was changed to keep the cost level.

## Why the months after the lander's loss are late

In `gen --regime year --sols 120`, months fell to 87% and 73% of the ceiling. The guess was that nodes still counted on the dead lander. That was mostly wrong.

| The audit's cause | Tasks | What it was |
| --- | --: | --- |
| home lost | 1,067 | A wrong label. Every late task of a repeat that had yet to be made got it. 63 are left, and most of the rest had no path |
| token elsewhere, lease wait, no slot, upstream | 1,688 | [The runway rule](../decisions/a-teams-runway.md). The lander's team is short of links for good, so its rovers put every mesh off, with idle slots |
| votes | 254, once relabelled | Sleepers in the witnesses' seats. 32 are left |

One place did count on the dead: every later repeat kept the lander as a home, so none of its results could ever be released.

| Meshes on a rover that is short of links | Months 3 and 4, of the ceiling | Raw items refused | CPU a sol in month 4 | A rover's heap at the end |
| --- | --- | --: | --- | --- |
| Put off, as they still are | 86.1%, 75.4% | 497 | 5.9 s | 4.5 MB |
| Run | 93.4%, 82.4% | 540 | 3.1 s | 1.8 MB |

The two heaps were weighed at different times after a start. A mesh is a twentieth of its frame. So 43 frames, or 0.2% of all, would buy seven points.
The rule has since been [kept for bulky results only](../decisions/what-a-short-team-sends.md).

The ceiling takes links for unlimited, and counts the tasks of frames that are refused. `tools/flow_bound.py` finds that no frame need be refused in 120 sols,
and 948 of 23,571 GB in 669, which is 4,626 frames. Each costs at least its mesh and a tenth of a hazard map.
Spread evenly over the ten months after the loss, that is about 510 tasks of a month's 8,300. So the bound of those months is at most 94% of their ceiling.

## 669 sols of 15 nodes

`gen --regime year`, played by the `growth` example on one core of an overloaded host. Rovers are lost in about sols 100 and 301, and the home in 367.
The heap is that of a node an hour after a start on the simulated disk, without the forecast. It took about 75 minutes, and its audit is clean.
Of 114,990 raw items it refused 6,912, or 6.0%, where the flow bound requires 4.0%. The worst month has 69.4% of its ceiling.

| To sol | CPU s a sol | Heap of a rover, lander, archive, MB | Shards and folds on a rover | Metadata, MB a sol | On time, of the ceiling | Mean and worst rejoin, kB |
| --: | --: | --- | --: | --: | --: | --- |
| 30 | 3.0 | 1.9, 1.4, 1.3 | 395 | 6.7 | 99.7% | 6.0, 26.1 |
| 60 | 2.6 | 1.6, 1.1, 1.1 | 434 | 7.4 | 99.8% | 6.1, 27.1 |
| 90 | 3.2 | 2.1, 1.7, 1.6 | 574 | 7.1 | 99.4% | 6.3, 30.1 |
| 120 | 2.9 | 2.3, 1.7, 1.9 | 451 | 6.6 | 99.6% | 6.3, 39.0 |
| 150 | 2.5 | 2.3, 2.0, 2.6 | 441 | 6.3 | 99.0% | 6.4, 34.2 |
| 180 | 2.6 | 2.4, 2.0, 3.0 | 507 | 6.4 | 99.7% | 6.5, 36.3 |
| 210 | 2.6 | 2.5, 2.2, 3.9 | 657 | 6.3 | 99.4% | 6.6, 42.1 |
| 240 | 3.0 | 2.5, 2.4, 4.9 | 395 | 5.2 | 98.3% | 6.4, 44.3 |
| 270 | 5.0 | 2.6, 2.4, 4.3 | 576 | 6.8 | 99.0% | 7.7, 90.5 |
| 300 | 3.3 | 2.7, 2.6, 4.9 | 575 | 6.6 | 99.7% | 6.4, 58.4 |
| 330 | 2.8 | 3.0, 3.0, 5.6 | 570 | 5.7 | 99.8% | 6.6, 58.2 |
| 360 | 3.8 | 3.1, 3.0, 5.9 | 576 | 5.6 | 99.3% | 6.7, 57.2 |
| 390 | 4.9 | 3.4, 3.5, 6.5 | 680 | 5.1 | 95.5% | 7.1, 66.4 |
| 420 | 6.2 | 3.9, 4.1, 7.4 | 907 | 5.6 | 79.0% | 8.6, 84.7 |
| 450 | 7.6 | 4.1, 4.5, 8.0 | 1,241 | 6.8 | 75.3% | 10.7, 101.8 |
| 480 | 7.8 | 5.0, 5.2, 8.9 | 1,675 | 7.1 | 76.9% | 11.9, 134.9 |
| 510 | 8.2 | 5.1, 5.5, 9.5 | 1,659 | 7.1 | 72.4% | 12.2, 146.1 |
| 540 | 10.0 | 5.2, 6.8, 12.6 | 1,777 | 6.3 | 69.4% | 14.5, 205.2 |
| 570 | 9.7 | 7.2, 6.9, 11.9 | 3,277 | 8.6 | 71.9% | 14.7, 209.8 |
| 600 | 10.4 | 7.2, 7.3, 12.8 | 2,404 | 9.4 | 74.5% | 18.0, 200.1 |
| 630 | 12.6 | 7.5, 7.6, 13.2 | 2,613 | 9.9 | 74.4% | 19.3, 217.5 |
| 660 | 13.9 | 7.4, 7.3, 13.1 | 2,847 | 11.2 | 76.0% | 20.7, 226.0 |
| 669 | 19.4 | 7.2, 7.1, 14.6 | 2,940 | 12.3 | 70.5% | 21.5, 257.0 |

**The targets are missed.**

- **Five minutes** would be 0.45 s a sol. The second month takes six times that, in a flat profile.
- **CPU** is about level until the home is lost, but for the month of the storm. Before, it had doubled by sol 150.
- **Memory** grows by about 5 kB a sol on a rover, 6 on a lander and 16 on an archive until then. Before, it was about 55.
- **Once frames are refused, state grows again.** Work that is put off stays open. And the likely cause of the growing folds, which was not traced:
  a refused frame leaves a hazard map that never runs, which holds nine meshes for good, so their series is never spent.

## 669 sols with the rules for short teams

`gen --regime year --seed 9401`, a seed that nothing was tuned on, was simulated once by a release build of 42fb62de. That has [the rules for a short team](../decisions/what-a-short-team-sends.md) and a week's lead for repeats,
but no checks or third copies. It took 57 CPU-minutes and 2.9 GB on a loaded host, and its audit is clean.

| | Seed 9401 | Target |
| --- | --: | --: |
| On time, of the ceiling | 96.8% | |
| The worst 30 sols, which are 540 to 569 | **86.6%** | 88% |
| The next worst | 87.4%, 92.6%, 93.5% | |
| Raw items refused, of 114,993 | 1,353 | |
| Refusals above the flow bound, which is 0 here | **1.2 points** | 0.5 |
| The mean rejoin in the second month, and in the last whole one | 6.7 and 9.6 kB | |

**Both targets are missed.** The release was not flown on this seed, whose links are kinder than seed 71's, so the gain over its 76.5% is not all the code's.

## Why state grows once frames are refused

This was traced in a year of 200 sols that loses its lander in the second, by listing the cells that a lander still had in memory at sol 80. A series leaves memory only when all its packs are deleted or spent,
and a rover that is off each night starts one a sol. About 50 series of each team's belong to the last ten sols.

| What keeps a series | Series | State |
| --- | --: | --- |
| Frames that are still on a rover. The backlog leaves in no order, so a few stay for 40 sols | 131 | Bounded |
| Frames that have landed, but were unsaved when their sol was released. A release leaves those out, and nobody gives it again | 102 | **Grows, and is not fixed** |
| Results that the lost home awaits | 98 | Fixed |
| Meshes that a hazard map holds for good, since one frame was refused | Up to 107, with the last ten sols | Fixed |

The last two are now *spent*, which changes no obligation. The first form of that made a run half as fast: the home's own copies of such packs were woken, found held and stowed again, without end.
They are now deleted under the usual two acknowledgments, like other spent copies.

The second is data that is truly unreleased, and a planner may not have seen it. To file its series, a release would have to name filed starts without reading them, which takes a new field on their cards.
In profiles near sols 65 and 100, what had grown was judging releases (2% to 3 or 8%), weighing packs (6% to 10%), and an archive's repairs while it misses the other (12% in the second).
The first and last follow the packs that are unreleased or held.

## What grows in processor time

This was looked at after the changes for short teams, and **nothing was fixed.** Sixty sols that lose the lander in the second were profiled with call trees, on a busy host. So were ten seconds in the last tenth of the processor time of a flight of 669 sols.
In that flight the mean rejoin grew only from 6.7 to 9.6 kB, where it had tripled, and 1,353 frames were refused. Its CPU and heap by month were not measured.

| Share of the simulation, % | First sixth of the 60 sols | Last sixth | Late in the flight |
| --- | --: | --: | --: |
| Tidying storage, mostly judging held packs | 2.2 | 7.6 | 5.0 |
| Claims | 4.5 | 6.5 | 5.0 |
| Lending urgency | 0.2 | 3.8 | 2.2 |
| Filing and folding | 0.5 | 2.0 | 3.5 |
| Seeking doubtful inputs | 2.1 | 2.8 | 4.4 |
| Reviewing absences, with the lost home's filed plans | 2.2 | 1.9 | 4.5 |
| Weighing and sending packs | 13.1 | 10.1 | 6.4 |
| The simulator's measuring of disks, and its watch on promise 5 | | | 6.7 |

The guess was that one search would stand out late in the year. None has 7%, and without all the rows but weighing the late sample would take only 31% less.
From the code, the first three follow the plans that stay open, of which a team that is short of links leaves one each sol. Each also wakes those plans: decoding them again rose from 0.8 to 4.2%.
I infer that the floor, which is the second month's cost, needs that work to be done or filed, and the frames that a release left out to be released. Quicker searches cannot reach it.

## 669 sols of 10 nodes

`gen --regime year --rovers 5 --groups 1 --grain 10` has ample links, and was flown to its end, before the last four changes in [the profiles' table](../decisions/a-year-beside-the-dead.md#what-the-profiles-showed).
The audit is clean, and none of 27,670 raw items is refused. The last row has only nine sols.

| To sol | CPU s a sol | Heap of a rover, lander, archive, MB | Shards and folds on a rover | Metadata, MB a sol | On time, of the ceiling | Mean and worst rejoin, kB |
| --: | --: | --- | --: | --: | --: | --- |
| 30 | 0.9 | 1.4, 0.9, 0.9 | 235 | 3.5 | 99.9% | 4.6, 15.7 |
| 60 | 1.2 | 1.3, 0.8, 0.9 | 267 | 3.7 | 100.0% | 4.6, 20.5 |
| 90 | 1.3 | 1.5, 1.1, 1.2 | 353 | 3.6 | 100.0% | 4.7, 21.0 |
| 120 | 1.2 | 1.6, 1.0, 1.0 | 236 | 3.5 | 99.9% | 4.7, 25.5 |
| 150 | 1.1 | 1.6, 1.1, 1.3 | 351 | 3.3 | 100.0% | 4.9, 24.4 |
| 180 | 1.5 | 1.9, 1.4, 1.7 | 262 | 3.3 | 100.0% | 4.9, 25.8 |
| 210 | 0.9 | 1.8, 1.3, 1.7 | 270 | 3.1 | 100.0% | 5.0, 24.3 |
| 240 | 1.3 | 1.9, 1.3, 2.3 | 250 | 2.4 | 100.0% | 5.1, 29.7 |
| 270 | 2.1 | 2.3, 1.7, 2.3 | 311 | 3.1 | 100.0% | 5.2, 68.7 |
| 300 | 1.4 | 2.2, 1.6, 2.3 | 471 | 3.3 | 100.0% | 5.0, 28.9 |
| 330 | 1.3 | 2.1, 1.6, 2.5 | 326 | 3.2 | 100.0% | 5.0, 34.1 |
| 360 | 1.6 | 2.3, 1.7, 2.7 | 377 | 3.3 | 99.9% | 5.0, 30.2 |
| 390 | 4.4 | 3.3, 2.0, 3.2 | 409 | 2.5 | 98.1% | 5.5, 38.7 |
| 420 | 2.4 | 3.2, 1.9, 3.1 | 434 | 2.4 | 96.6% | 5.8, 39.8 |
| 450 | 3.0 | 3.3, 2.0, 3.3 | 472 | 2.3 | 98.7% | 5.9, 40.3 |
| 480 | 2.5 | 3.2, 2.0, 3.4 | 442 | 2.2 | 98.7% | 6.0, 43.7 |
| 510 | 2.8 | 3.7, 2.4, 3.8 | 489 | 2.3 | 98.5% | 5.9, 42.9 |
| 540 | 2.7 | 3.9, 2.7, 5.2 | 413 | 1.9 | 98.3% | 6.1, 43.8 |
| 570 | 4.0 | 4.3, 2.7, 4.6 | 480 | 2.4 | 96.2% | 6.1, 70.3 |
| 600 | 3.9 | 4.0, 2.7, 4.8 | 498 | 2.5 | 99.8% | 6.3, 52.9 |
| 630 | 3.0 | 4.3, 2.9, 5.1 | 762 | 2.2 | 99.6% | 6.3, 53.3 |
| 660 | 2.8 | 4.2, 2.8, 5.0 | 506 | 2.2 | 99.1% | 6.2, 48.1 |
| 669 | 2.9 | 4.0, 2.6, 4.8 | 772 | 2.0 | 94.5% | 6.7, 59.9 |

## 63 nodes

`gen --regime year --rovers 58 --groups 1 --grain 50` took 30 and 37 CPU seconds a sol in its first two months, so a year takes over six hours. It was stopped after sol 120, with 35 and 37 seconds in months 3 and 4, and has no audit.
