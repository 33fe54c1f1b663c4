# Escrow of the right to accept

## The problem

Since [K10](../bugs/k10-one-file-two-plans.md), every plan that named no witnesses had the fleet's first four. One file was one plan, but a cut-off team
waited for the landers' votes, and five of six basins waited for the first. The brief says that a connected group never waits on absent rovers.
The advice to name witnesses was no cure: a planner had to follow it before the file was submitted anywhere.

## The rule

The signed fleet file says who belongs together, and a plan's `near` nodes choose a standing panel: a team's, a basin's or the fleet's. Each opens a term
before there is a plan. Only one side of a cut can accept a task, so this decides ahead of time which.

| Choice | Why | What lost |
| --- | --- | --- |
| The rule sees only the founders and the nodes up to the plan's last `near` one | A plan can be read only where its `near` nodes are known, and nodes are only appended. So a fleet can grow, even by whole teams, with nothing more in the signed file | Counting all of a basin's teams: one added team would change the quarter, and with it an id. A list of the fleet's past sizes in the signed file would work, and is one more thing to keep |
| The order of the four tells team, basin and named set apart | Their seats move by different rules. In a basin with one lander, the basin's four and its first team's are the same nodes | A field in the header, which ids would have had to cover |
| The team's own convener moves the seats to a lander that is the home | The team opens that term among itself, and the base goes out with the first results | The trial had the home propose. That needs a proposer from outside the term, and a round trip |
| A team that submits plans gets its seats back when a lander's plan is done | Otherwise one plan from the lander leaves it without votes in the next cut. Always going back would make every lander's plan wait for the team | |
| A team of five or more sits alone, and a smaller one with a lander | The whole team can then open a term after all have restarted | Four alone: the old test in which two neighbours die at once would never end. The usual six with a double seat: after a night, a cut-off team of five could spare nobody |

## What it gained

All figures are simulated, over one sol with a plan, on one build of 4c32491. "Without" is that build with no keys and no groups from the forecast. Nothing was tuned on
seeds 7301 to 7303. Every audit was clean.

| `cut-off-teams`, share of the roofline | 7301 | 7302 | 7303 | Mean | Late for votes |
| --- | --: | --: | --: | --: | --: |
| Without | 80.5% | 89.2% | 91.2% | 87.0% | 52,818 |
| With | 94.4% | 97.6% | 99.3% | **97.1%** | 69 |

That misses the target of 98%. Seeds 41 to 43, on an earlier build, gave 98.9, 97.5 and 97.7%. What is left is not acceptance: on seed 7301, 317 of the 23,905 tasks that were not on time had
reached their home in time. There the teams' home meets nobody for the last 12 hours, which no node could foresee. On 7302 most of the rest is a plan that a team heard of late.

| On time, of what the contacts allow | Without | The table alone | With moving seats | Metadata |
| --- | --: | --: | --: | --- |
| `--team-plans`, seed 7301 | 80.1% | | 91.8% | 204 to 206 MB |
| `reference` as twelve plans at a lander, one a team | 97.3% | 95.3% | 97.3% | 218 to 220 MB |
| 378 nodes, `--groups 10`, seed 41, earlier build | 98.6% | | 100.0% | 1,151 to 689 MB |
| 378 nodes, `--groups 2` | 82.1% | | 100.0% | 550 to 612 MB |
| 1,000 nodes, `--groups 2` | 33.5% | | 99.9% | 1,492 to 2,205 MB |

The median wait fell from 7.4 to 0.85 hours with 378 nodes, and from 8.5 to 0.77 with 1,000. So the table gives all of the gain, and moving seats take back the two points that it
would cost plans from a lander. `corvid run` of ten rovers with `--team-plans` and no keys had 773 of 780 tasks on time on real processes, as in the simulator, which gives 677 without.

## What it cost

| Change in points on time | Seeds | Change |
| --- | --- | --- |
| `reference` | 7301 to 7303 | +0.08, -0.09, 0.00 |
| `tactical` | the same | 0.00, 0.00, +0.08 |
| `lander-lost` | the same | -0.08, -0.02, -0.01 |
| `overload`, `thin`, `dense`, `home-lost`, `home-down` | 7301 | -0.04, +0.01, +0.03, +0.12, +0.54 |

Idle teams keep their terms up. That is under 1% of the metadata with 63 nodes. With 378 nodes and little work it is 127 MB, since basins alone took 483 MB, and it is the likely cause of the rise with 1,000.
Every lander takes every panel's terms, and a rover lists its neighbours' again whenever its scope grows. I left it: all metadata there is 0.03% of the payload, and an idle panel that replaced its members more slowly
would bear losses worse.

A lander's first plan for a team now waits for that team, even if its data has drained. And if most of a team is destroyed at once, its open plans need a redo. Both follow from giving the team the votes, and [the other choice was measured](who-waits-for-a-team.md).

## A plan that is near one rover

At first such a plan went to the rover's team too, and three dead-rover drills failed. The rover dies with 5,000 tasks that a lander submitted, its data has drained, and others
claim the work in time. But where its team was cut off, nobody could vote: 0 tasks were on time, against 5,000. The regimes above had not shown it, and the drills had not been run.

The lander's plan and the cut-off rover's own can be the same file, so one of the two must wait. A plan near one rover now goes to its basin, as in 0.4.0, which leaves neither case
worse than it was. The price is that a cut-off rover's plan for itself alone must name its witnesses. [The other choice](escrow-of-acceptance.one-rover.patch) is one condition.
The tests of teams had plans near one rover, and gained a task near a second. A lander's first plan for several rovers of a cut-off team still waits, where 0.4.0 did not.

The seats first went back to the team only when every task of the lander's plan was accepted or skipped. On real nodes, one failed or cancelled task kept them at the lander, and the team's next plan
waited through its cut. They now go back once no task can still be accepted on time. The deadline stands in for tasks that are stuck behind a failure or lack an input, since finding those takes a pass over
the plan and its suppliers. A late result of the lander's plan then needs the team's votes.

## Nights and losses

Tests have four losses, each at dusk, among nodes that all restart every night, for a team's plan, a lander's plan near a team, and the fleet's. They passed with no change to the rules of terms.
I also ran seven sols of 20 rovers with `--team-plans`, with every node off for 40% of each sol, and two landers and a rover destroyed two sols apart. Acceptance went on to the end, but slowly: after the second loss
a tenth of the main plans' results waited over a day at their home. After a night no member can vouch for its disk, so a term of six needs five answers. That is [K8](../bugs/k8-acceptance-waits-for-witnesses.md), and it stays.

## A running fleet

A node with the old file gives every plan file the old id, and cannot be told otherwise while it is cut off. So no node may use the new rule until all have stopped using the old,
and a node that has stopped must refuse such plans for a while. The design said to add the keys while all nodes are in touch, which nothing would have checked.

Each node signs, and lists the plans that it knows. One round is not enough: a node with the old file passes a plan to one that has signed, and then loses its disk. A second round catches that.
Taking out the second round, the list or the refusal each fails a test. The list at first did not, since headers are sent before it and hid its absence.

| Option that lost | Why |
| --- | --- |
| A change-over at a mission time | Wall clocks would decide an id, and a node that missed the file would still make the old one |
| A first phase that goes on with the old rule until all have the file | A dead rover would then cause no refusals. But the phase would be in the store, so a wiped node would go back to the old rule |
| Keeping ids, and having the fleet's term hand a class of plans to a team | No refusals, and teams could change. But a plan's panel would no longer follow from its header, which sync, abridging and takeovers all assume |

What is left: a node whose whole folder is put back from before the keys, store and fleet file alike, and that is given a file before it meets anyone. Nothing on it can tell.

## The founders

A plan that names just the two or three founders now has their list in reverse, and so a panel that added nodes take no seats in. [That was tried before](../bugs/founders-cannot-accept-alone.md),
and lost because it changes ids. It is safe in a new fleet, and after a handover. A fleet of 0.4.0 that gains no keys keeps the old behaviour and its warning.

## Groups from the forecast

Two nodes of one role belong together if they are linked for at least half as long as each is with its closest peer. Two guesses were wrong, and tests showed both. With an empty forecast,
three landers became three basins, so a fleet now has basins only if it has more landers than one panel takes. And in a forecast of one sol, one rover of twenty fell out of its team, so stragglers join
the group that they meet most. It then finds the generator's own groups in the four fleets of the test, of 20 to 180 rovers.

## A chain of rovers

A profile never forgets a lander, but its wait for one grows. A rover is now remote if that wait is two hours or more, and scopes reach past it to the neighbours that it meets four times as soon.
I feared that every team that was ever cut off would widen the scopes. With 378 nodes (seed 41) metadata went from 686.3 to 688.7 MB, with the same tasks on time.

## What was deleted

The advice in `selection.rs`: basins from the forecast at each submission, the guess whether a panel could be relied on, and the warning with its line.
