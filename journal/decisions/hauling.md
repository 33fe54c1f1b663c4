# Which bytes cross which link

All figures are simulated unless they say otherwise. "On time" is a share of the roofline, and "payload" is a
multiple of the raw data. The scheduler of tasks changed while this was built, so only rows of one table can
be compared. Single draws move by up to half a point with any small change, and less than that is noise.

## The problem

Packs went in a fixed ladder of reasons, and results went to every peer with a smaller sum of mean waits. The policy
saw no rate, no contact's length and nothing of a pack but its label. Small scripts showed four faults:

- Priority had no effect on a result's way home.
- One late result put its whole pack last.
- Late results went before the second copy of raw data.
- A shared input went by its size, and not by how many of the peer's tasks read it.

On links at a tenth of the rate, about 4,000 tasks a draw had run in time and then missed a path that was open.
Links carried 4.8 times the raw data in the reference survey.

## The design

A pack's rank is the on-time results that sending it now should add, for each byte, as in RAPID. The hard part is
the gain of one more copy. RAPID takes the copies' delays to be independent, but five rovers of one team all wait
for the same contact. So a node draws 16 futures, and works out in each when a pack on any node would get home. A copy gains
what it improves on the best known copy, future by future. The search is contact graph routing run backwards, in all
futures at once. It takes about 2% of a simulation's processor time.

Nothing is booked. A booking would need the other nodes' backlogs, which arrive hours late. A contact instead counts
in only that share of the futures which its volume is of the backlog. With no forecast, the futures are shortest paths
over drawn waits.

The ladder stays as `haul=ladder,keep=eagerly,fit-packs=false`. The two sides of a row ran on one build with the new
transport, between `e75a22c` and `dc31cd7`.

| | seeds | on time: ladder | worth | payload: ladder | worth | metadata a task, B: ladder | worth |
| --- | --- | --: | --: | --: | --: | --: | --: |
| `thin` | 1 to 6 | 95.6 | 96.8 | 1.92 | 2.19 | 1,262 | 1,310 |
| `thin`, no forecast | 1, 4 | 93.0 | 95.5 | 1.87 | 2.08 | 1,222 | 1,208 |
| `tactical` | 1 to 6 | 92.7 | 92.6 | 4.94 | 4.16 | 1,957 | 1,694 |
| `tactical`, no forecast | 1, 4 | 86.5 | 86.0 | 4.99 | 4.23 | 1,899 | 1,573 |
| `reference` | 1 to 6 | 99.6 | 99.6 | 4.53 | 3.86 | 1,387 | 1,276 |
| `overload` | 1, 4 | 94.7 | 94.7 | 4.83 | 4.17 | 1,644 | 1,455 |
| `dense`, of the ceiling | 1 | 99.2 | 99.1 | 5.33 | 4.33 | 3,562 | 3,094 |
| `lander-lost` | 1, 4 | 98.6 | 98.8 | 4.54 | 3.93 | 1,468 | 1,261 |
| `cut-off-teams` | 1, 4 | 95.5 | 95.4 | 4.79 | 4.11 | 1,666 | 1,397 |

So it gains where links are the limit, and elsewhere it only saves bytes. Where links are fast, flooding is
hard to beat: it finds the contacts that no forecast has. In `thin`, payload rose because idle links now make third
copies. Raw data that its maker may delete rose from 31% to 62% there, and saved data from 92.2% to 93.7%.

## What each change gained by itself

| change | measured on | without | with |
| --- | --- | --: | --: |
| Ranked fetches and a window that follows the rate, under the ladder, against 3942560 | `thin` 1 to 6 | 94.4 | 94.9 |
| Futures and worth, with patient keeping | `thin` 1, 2, 4, 5 | 92.9 | 93.9 |
| A contact counts by its volume (`volumes`) | the same | 93.0 | 94.6 |
| The backlog taken three times, for the neighbours' | `thin` 4 | 95.0 | 95.6 |
| A node's own packs first among equals | `thin` 1, 4, 5 | 92.9 | 93.1 |
| A lower bar for a copy that only saves time | the same | 93.1 | 93.3 |
| Any hopeful peer gets a result that is in danger | `tactical` 1, 2, 4, 5 | 84.8 | 85.1 |
| Results sealed within a hundredth of their time | `tactical` 2, 4, 5 | 85.5 | 85.7 |
| Smaller packs where contacts carry little (`fit-packs`) | `thin` 1, 2, 4, 5 | 94.7 | 94.6 |

Smaller packs were expected to speed up hand-overs, and did nothing for tasks. They stay because raw data was saved
sooner: 93.4% by the end against 92.5%, and after a median of 6.2 hours against 6.9. They cost 9% more metadata in `thin`.

## What failed

- **Trusting the futures.** The first version sent a copy only if some future needed it. In `tactical` it lost up to 0.6 points to the ladder,
  all of it in results that had a path. Sixteen futures miss the unforeseen contact, so near a deadline any peer now gets a spare copy.
  That closed most of the gap. It costs metadata in `reference`, where it gains nothing: with the lower bar and the earlier sealing, seed 1 went from 1,118 to 1,406 B a task.
- **Counting late results as rivals** for a forecast contact. A team that had been cut off then saw no hope for its timely ones.
- **One copy outside the team, against an unforeseen cut.** One draw had lost 900 tasks that way. Over four draws it changed nothing
  (`reference` 99.21 with it and 99.22 without, `thin` 95.0 and 95.1), and it was removed.
- **A copy token for a much better placed relay,** so that the team would hear that a pack had left. A fifth of what leaves a returning team has left before. It gained nothing: 93.07 against 93.06.
- **Letting promised inputs be at stake.** They took a 200 MB contact from results of a higher priority that the futures thought safe, and
  that were then late. Promised work can also be done where it is, so it now only saves time. That shows in no total.

## Priority, or the most tasks

The guess was that `thin` lost its tasks to repeats and to a poor order. A count of what left two teams showed otherwise. In the hours
before their cuts, about nine tenths of their outward links carried results, and four fifths of those were new. What was late was mostly
20 kB results of priority 4, behind 200 kB results of priority 7.

| `thin` | seed 1 | seed 3 | seed 4 | seed 5 | together |
| --- | --: | --: | --: | --: | --: |
| Priority strict | 97.2 | 99.2 | 95.2 | 90.4 | 95.6 |
| `strict-links=false` | 97.5 | 99.1 | 96.8 | 93.0 | 96.7 |

The roofline knows nothing of priority. A planner who sets one means it, so it stays strict, and costs a point.

With the true contacts as the forecast, seeds 1, 4 and 5 had 97.4, 95.7 and 90.3, against 97.3, 95.2 and 90.2. So the rest of the gap
is not foresight about links. Most of it is tasks that found no slot, or whose rover heard of the plan late.

## Where the bytes go

| `reference`, seeds 1 to 6 | times the raw data |
| --- | --: |
| Second copies on rovers | 0.81 |
| To a lander, hand-overs included | 0.96 |
| Between landers | 0.93 |
| From rover to rover, to a better keeper or as a third copy | 0.47 |
| Inputs sent to rovers | 0.31 |
| Results | 0.33 |

The aim was 3.3, and 3.84 misses it. The first three rows are needed if raw data is to be saved as early as before. The fourth was 0.91 under
`keep=eagerly`, which passed the duty to any rover that would drain 1.3 times sooner, and made a third copy after two hours of a cut.

| `reference`, seeds 1, 2, 4, 5 | payload | raw data that its maker may delete |
| --- | --: | --: |
| Eagerly | 4.81 | 99.84% |
| With `haul=worth`, and a third copy after 12 hours by its maker only | 4.29 | 99.56% |
| By either keeper, and the duty passes only to a rover three times sooner (chosen) | 4.14 | 99.85% |
| The same, but the duty stays until a third of the disk is waiting | 4.04 | 99.85% |
| The third copy after 16 hours, with other changes | 4.10 | 99.70% |

The fourth row was set aside because a team that is short of links would then start to use its neighbours a day later, and raw data
cannot be made again. With the chosen rule, eight sols of 20 rovers refused nothing, and neither did four sols on 24 GB disks.

Two patches went. A pack now moves on from any node that meets no higher role, which replaces the rule for landers without an archive. The
rule that freed cache under a silent keeper was no longer needed. The rule that sends a jam's packs on as cache stays.

## A contact's cost

Every contact, and every round of chores within it, asked the policy about every pack that might have to travel, and about each offered pack twice
more. Now a contact looks at the packs that are unsaved, awaited or urgent, and at the rest 256 at a time, as its link runs out of others. A lander
offers none of those to a rover. The pressing packs are still asked about in every contact, because their worth changes with time.

## Three faults that tests found afterwards

All figures here are simulated.

**A repair never reached a home.** In swarm seed 41008986 a saved pack stayed on one disk for 90 hours. Its
keeper met only a rover that kept half its disk for results that never came. That rover would have admitted a
repair, but it advertised only its room for guests, so none was offered. It now advertises the difference too,
which is zero, and so one byte, on most nodes.

The first fix told a repair by the pack's two tokens. Its test failed, because the lost keeper had died before its
receipt crossed, so the other knew of only one token. The sender now also calls it a repair once it has had the only
copy for the fleet's `silence`, and says so in the consignment. Letting every second copy use that room was
not tried, since it would leave a home with no room for its results whenever its neighbours are busy.

**A result got a third copy by chance.** Peers are served quickest first, so a peer that had measured quicker than the
home was asked for the second copy, and the home got one as well. Only a well-connected node held back. Now any node
leaves the second copy to a destination that is about to take the pack, for the usual patience. On `reference` and
`tactical`, seeds 1, 3 and 5, this and the first form of the repair fix changed neither the share on time (99.78% and 91.9%) nor the
payload (3.86 and 4.14 times the raw bytes).

**`flood` sent again what a full peer had just deleted.** It now leaves such a pack alone for two hours of a contact.
Swarm seed 700641 floods the logs of 2,100 tasks that always fail. In 40 s of CPU with one node traced it reaches second
6,992 where it reached 5,439, but it still takes three and a half minutes. Most of its receipts say that the peer is
busy with the pack, and the pause after such a receipt starts again with each round of chores.

## Following late results to the contact that they missed

All figures here are simulated, and are tasks on time in the mean of the seeds named. One run moves by about 150 tasks
with any change, and a tenth of a point is about 170 tasks in `thin` and 120 in `tactical`.

The guess was that results near their deadlines took too few ways home. To test it, every transfer of a run was logged. For each
task that was late for `link_full`, we looked up the contact that would have saved it, and what that had carried.
The guess was wrong:

- In `tactical` seed 33, 738 tasks were late for `link_full`. For 210 no contact lasted long enough. Nearly all the others needed
  a contact that was full of results of a higher priority.
- In `thin` seeds 5 and 31, four fifths of them needed one contact, which was full of results of their own priority or a higher.
- A plan's news travels as fast as the contacts allow. Half of the nodes start a task within a second of the first moment at which
  they could have heard, and nine tenths within half a minute.
- The largest loss in `thin` is work of a rich site that never runs. The links out of its team are full of raw data, but often of
  the wrong raw data.

### What was kept

| change | measured on | without | with |
| --- | --- | --: | --: |
| A node first runs the work that costs most to move | `thin` 1, 4, 5, 31, 32, 33 | 165,634 | 166,023 |
| A shared input counts for the readers near the peer, with the first hours' waits from the forecast | the same, with priority not strict among packs that only save time | 165,826 | 165,940 |
| The same without those waits (chosen): seconds from a rover's first task to its library | `tactical` 33 | 1,424 | 1,213 |
| A duty stays put in a cut, and otherwise moves after twelve hours, not four: payload, with the other changes | `reference` 31 to 35 | 3.93 | 3.84 |

**The work that costs most to move.** A rich rover has eight tasks for each frame, and its team mates have one or two. A node ran equally urgent
tasks in the plan's order, which put the rich rover's first. So the mates ran those, and sent their own frames out of the team. In seed 5,
two fifths of the raw data that one overloaded team handed over had under two tasks a frame. The rule gained 750 to 1,060 tasks on three seeds, and lost up to 150
on the other three. It compares only blocks of one plan and one lane, so no deadline or priority is touched.

**Shared inputs.** They went by who had asked. Early in a plan no waits are known, so every library that anyone had asked for was at stake on every link.
The gain is small, because the wait is mostly physical: a map that is always pushed takes as long. The rule stays because it needs one search of the routes
for a peer, and not one for each node that asked.

**Two smaller changes** show in no total. Links weigh a priority by `priority-step`, where they had their own 1.25. And a result that crosses in
under a second gets its second copy before raw data does. One of 1 kB with no way home had waited behind an item of 4 GB.

| seeds 31 to 35 | before | after | metadata a task, B: before | after |
| --- | --: | --: | --: | --: |
| `thin` | 97.32 | 97.42 | 1,293 | 1,262 |
| `reference` | 99.08 | 99.10 | 1,303 | 1,224 |
| `tactical` | 93.92 | 93.90 | 1,681 | 1,630 |

Other parts of the program changed between those columns too, and `tactical` ran before the last change to keeping. `thin` seeds 1, 4 and 5 went from 97.2, 95.4 and 90.3 to 97.7, 95.5 and 90.8.

### What failed

| change | measured on | without | with |
| --- | --- | --: | --: |
| A result near its deadline goes to every peer, ahead of second copies | `tactical` 4, 31, 32 | 113,319 | 113,257 |
| The same | `thin` 4, 31, 32 | 166,660 | 166,621 |
| Results are sealed four times as soon, for 10% more metadata | `tactical` 4, 31, 32 | 113,319 | 113,316 |
| A tenth of the bar for a copy that only saves time, for 4% more metadata | the same | 113,319 | 113,423 |
| A pack goes back in line if its rank has fallen when its turn comes | `thin`, the six seeds | 165,634 | 165,618 |
| The first six hours' mean waits come from the forecast: seconds to the library | `tactical` 33 | 1,424 | 1,396 |
| Work that its holder cannot finish is worth a whole result, and priority is not strict among packs that only save time | `thin`, the six seeds | 165,536 | 165,826 |
| The same work goes only before the third and later copies of a result | the same | 165,634 | 165,730 |

The last two gain, but they cost priorities 7 and 8 about 120 and 200 tasks. A lower priority must not do that, so they were left out.

A higher bar for copies of the lower priorities, with fewer spare copies near a deadline, cost no tasks in `reference` and saved 2% of its metadata. That did not pay for three more constants.

**No third copy before a foreseen drain.** A rover skipped the hop to another rover if the forecast gave it time with landers for half of its backlog within 16 hours.
Payload in `reference` fell to 3.76. But a team that comes back late has not drained when the sol is scored, so two seeds of five had 0.2% and 0.4% less raw data
released. Asking for time for the whole backlog saved only 0.03. Raw data cannot be made again, so the rule went. It is in `de10ee8`.

### The guards

| guard | seeds 31 to 35 | |
| --- | --- | --- |
| Payload at most 3.3 in `reference` | 3.72 to 3.99 | missed |
| Raw data saved no later, and no less saved or released, than by 3942560 | Every seed of `reference` and `thin`. Medians of 486 to 722 s against 510 to 759 in `reference` | met, but for p95 and p99: up to 3% later in `reference`, and 15% in one seed of `thin` |
| 95% of the deliveries with a path | `tactical` 95.4% or more in each seed, and 97.1% in the mean. `reference` 98% or more in three seeds, and 88% in two | missed in `reference` and `thin` |
| The top priority's median wait within 1.5 times the least | 2.0 in the mean | missed |

A second copy on a rover, the hop to a lander and the hop to a second lander make 2.7 times the raw data. Results make 0.4, inputs and handed-over work 0.3,
and hops between rovers the rest. So 3.3 needs a later second copy, or fewer third copies, and each breaks the guard on raw data.

The two seeds with late deliveries have teams that hear of the plan after 19 to 24 hours. A path exists, but no slots do for the ten meshes behind each delivery.

The top priority's wait is on links. In seed 35 its median task had its inputs after 59 s, a slot at once, and then took 2,342 s to get home. Sending its results to
every peer cut the ratio from 1.96 to 1.76. Sealing them at once as well gave 1.66, for 70% more metadata. So even flooding misses 1.5. The least wait takes every hop and all votes as free,
and lets a frame travel before its task has run.

Priority on a link is strict among the packs on which a deadline may depend, and again among those that only save time. A lower priority's result on its
last hop therefore goes before a higher priority's spare copy or handed-over input. An unforeseen cut can make that cost the higher one its deadline.
