# The slowest urgent maps

## The problem

In [`drives`](urgent-work.md#the-regime-drives), 93% of the maps that could be saved were on time, and some waited 17 hours for votes beside three or four of their team.
A model traced them from the journeys, the contacts and a log of every term. All figures are simulated, one run a seed, on a busy machine. Every audit was clean.
They are without the bulk, as from `bench/urgent_maps.py --no-bulk`. Seeds 5101 to 5112 were for design.

| Cause on those seeds | Example | What was done |
| --- | --- | --- |
| No first term. A team's panel needed three of its first three rovers and a lander, and five named rovers needed four | 5101, team 6: four rovers waited all day for the fifth | Six electors |
| Five named rovers began their first term only with the first plan, when two had left | 5101, team 3 | It opened before there was a plan, which was [undone](#what-was-undone) |
| A named team was seated like any panel, with two seats for the home and one or two for rovers that had passed by. When the home restarted, the team was too few | 5107, team 5: all five were in reach | It sits as a team |
| Three were left of five with one seat each, and one restarted | 5104, team 4 | Uneven seats, which were [undone](#what-was-undone) |
| A rover at a twenty-fifth of the usual speed began a mesh that took it twelve minutes, beside a faster mate | 5106, team 4 | It handed that on, which was [undone](#what-was-undone) |
| Only two of the team were in reach, or three that never had a term | 5102, team 10 | [Nothing](#what-stands-in-the-way) |

## What it gained

These figures are from before [three of the five were undone](#what-was-undone). What remains has 97.8% on time.

| Maps on time | 5a9f84ea | With all five |
| --- | --: | --: |
| Seeds 7101 to 7112, which were not used for design | 2,828 of 2,954, or 95.7% | 2,912 of 2,954, or **98.6%** |
| The worst of those, 7111 | 88.2% | 92.4% |
| Late for votes | 111 | 29 |
| Seeds 5101 to 5112, with only the first, third and fourth | 93.5% | 97.1% |

So the new seeds are kinder than the old, on which I estimate 97.5% for all five. The right column also has the open ways, which changed the market at that time.
None of the new seeds got worse. The market's later changes were not measured here.

| Each by itself, with the open ways | 5101, of 301 | 5104, of 230 | 5106, of 240 | 5107, of 235 |
| --- | --: | --: | --: | --: |
| None | 270 | 215 | 232 | 204 |
| Six electors | 291 | 228 | 233 | 211 |
| A named team sits as a team | 270 | 217 | 232 | 220 |
| Its term opens ahead | 276 | 215 | 233 | 204 |
| Uneven seats | not run | 216 | not run | 204 |
| A too slow rover hands work on | not run | not run | 235 | 206 |

The gains overlap, and uneven seats reach a named team only once it sits as one. Each of the five has a test that fails without it alone.

These have `--rovers 20 --groups 20 --grain 10 --seed 7201`, on one build with the five switched off and on. No regime was run at full size, and neither was the gauge with its bulk.

| Regime | Tasks | On time, off | On | Metadata |
| --- | --: | --: | --: | --: |
| `cut-off-teams` | 6,660 | 4,960 | 4,954 | +0.3% |
| `--team-plans` | 7,710 | 7,269 | 7,269 | +0.9% |
| `drives` | 7,560 | 6,926 | 6,927 | +2.3% |
| `tactical --unequal` | 6,710 | 5,126 | 5,119 | +0.7% |
| `reference` | 6,710 | 6,519 | 6,519 | +0.5% |
| `overload` | 6,710 | 6,487 | 6,491 | +0.6% |

## Six electors

Before a first term, any node may be one that has opened another and lost its disk. So any two groups that can open one must share two nodes. That is three of four, four of five, **four of six**, or five of eight.
A sixth candidate beside five is therefore free. This is the share of maps lost to the first term, worked out from the contacts of seeds 5101 to 5140 alone:

| Who may open it | From the start | From the first plan |
| --- | --: | --: |
| Three of the first three rovers and the lander, as before | 2.8% | |
| Four of five rovers, as before for named ones | 3.3% | 4.4% |
| Three of the first four rovers | 2.1% | 2.8% |
| **Four of five rovers and the lander** | **0.4%** | 0.9% |
| The same with the lander that the team meets most | 0.4% | 0.8% |
| Five of five rovers and three landers | 2.5% | 3.7% |
| Any three rovers, which is unsafe | 0.1% | 0.1% |

The witnesses, and so the ids, stay. The rule for opening is the same too, and only its list is longer. But the old groups of three do not share two nodes with the new, so a fleet that has run cannot change over.
`init` writes `founding-by-six` for a new one, which earlier releases refuse to read. A node that has lost that file is given the longer list by whoever answers it.

**It is a trade.** The first three rovers can no longer begin by themselves. That cost nine maps on seed 5111, which went from 263 to 254. **Fleets that began on 0.7.0 gain nothing from it.**

The model check plays every pair of groups with every lost disk between them. It holds for four of five and of six. It fails if a bare majority may open, and if one node counts by the old four.

With a panel that waits for a plan to name its team, and the options that lost, metadata changed by -0.5 to +0.5% on four seeds. Idle panels [cost more in large fleets](escrow-of-acceptance.md#what-it-cost), so those over 128 nodes kept none.

## Uneven seats

This describes [a patch](#what-was-undone), and no longer the product.

A term ends if those who answer, without the largest that has restarted, hold half of the seats. Three rovers with two seats each, beside two members with one, do that whichever of them restarts.
Any two of them and any other member are a majority, and the term bears a destroyed member as before. It gives up only the majority of one rover with both others.
[Two rovers](../bugs/known-absent-rover-costs-team-votes.md) get like seats.

The seats must change before the restart, and an absence used to count only after two hours. It now takes ten minutes, if two other mates have been linked throughout. Mates that meet only now and then seldom are.
At first a rover that had been left behind was still waited for as the one to propose. A test showed that, and the seeds had not, since their home comes first.

No rule of voting changed, since seats could always be uneven. The model check has both shapes, with a lost disk and with a destroyed member.

## Too slow a rover

The market prices a way home. Beside a link that is new, or a mate with a queue, it kept a mesh on a rover that could not finish it in time. So a task that would take a third of its time left went to
the fastest peer of at least twice the speed, and waited a quarter of its runtime for that. The first trial took any peer. It saved about ten maps and lost three, which a passing lander carried off. So the peer had to be a mate, or linked for ten minutes.
The third and the ten minutes were not tuned.

## What was undone

A tester that is a model found ordinary cases in which these did much worse than 5a9f84ea. The seeds had shown none of them. Each patch brings one back with its tests.

| Change | It gained by itself | What it broke |
| --- | --- | --- |
| [Handing on](the-slowest-urgent-maps-handing-on.patch) | 5 maps on two seeds | [7 of 12 tasks were late beside idle rovers](../bugs/slow-rovers-hand-all-to-one-fast-node.md), and [a task waited for a peer that may not run it](../bugs/task-waits-for-peer-that-may-not-run-it.md) |
| [Uneven seats](the-slowest-urgent-maps-uneven-seats.patch) | 1 map on two seeds, and [a known issue](../bugs/known-absent-rover-costs-team-votes.md) in part | [Three of five rovers accepted nothing beside their landers](../bugs/convoy-seats-stall-the-majority.md) |
| [Opening ahead](the-slowest-urgent-maps-opening-ahead.patch) | 7 maps on four seeds | [A whole team could not accept the first plan that named it](../bugs/idle-team-panel-drifts-to-landers.md) |

Without these three, 6b00149e has 2,889 of 2,954 maps on time on seeds 7101 to 7112, or **97.8%**. The worst, 7111, has 91.6%, and 52 maps are late for votes.
That is 23 fewer on time than with all five, and 61 more than 5a9f84ea. It is more than their gains by themselves suggested, but the market has changed in between too, and the causes were not told apart.

## What lost

[The patch](the-slowest-urgent-maps.patch), for 5a9f84ea, has these behind switches. Both were run only together with other changes, on eight seeds, and no map could be credited to either.

| Option | Why not |
| --- | --- |
| A term of just the four rovers that are together | It would close the ten minutes in which a restart can still stop three. But it no longer bears two losses at once |
| Landers before rovers of other teams as outsiders | No gain showed |

## What stands in the way

Of the 42 maps that were late on the new seeds with all five, 29 waited for votes, and 13 for scheduling or links.

- **Three rovers that never meet a fourth elector.** That is most likely 16 of the 29, all in one team of seed 7111, which accepted nothing. Take groups A, B, C and C, D, E that each may begin. The first accepts a result, C loses its disk, and the second
  sees just what it would see on the first day. So only some threes may begin, and the table shows that choosing any costs more than it gains.
- **Two rovers in reach,** about six. If two could accept, then with one destroyed and the other restarted nobody could tell what they had accepted. Every such term would need an operator.
- **A third in reach, and yet late,** about seven. Four follow a restart in one team of seed 7110. They were not traced term by term.
- **Links,** about seven: the camera and the driver were apart for most of the ten minutes, or parted while the work was on one side.
- **The market,** about six. It gives urgent work to a node that passes by, or does not see a fast mate that is two hops away. Nothing was tried.
