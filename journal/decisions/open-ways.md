# Sharing work while the way home is open

## The problem, and how we knew

An hour after a cut, with every link up, 200,010 short tasks took eight times their limit (`bench/tail.py`). Slots stood idle with work in reach for 45% of the time.
The market ignored a queue that was short beside a result's *lag*, the sum of the mean waits on its way home. That sum remembers old cuts, and counts two minutes for each further hop.

## The choice

**Nodes say what their way is.** A home names itself in its status, and each node passes on the way with the fewest hops, and how long its shortest-lived link is likely to last.
That is a new figure in the status, so no format changes. One node of a way must have two links, since acceptance takes three nodes.
Nodes that have lost a way can go on hearing of it from each other, so a way has at most eight hops. It is then gone after eight statuses, or 16 minutes at the slowest tempo.

**One function gives the lag,** `Ways::lag`: none while the way is likely to be open, and the mean waits after that. The chance of being on time, the cost of a wait and the first shift all use it.
Each moment of a wait counts against the lag that holds then. So the cost grows smoothly with the life of the way, and no threshold says which links count.

**Work that comes back is not sold to the same peer again** until that peer would have run it. Telling of ways makes two nodes' views alike, but fleet files, clocks and messages in flight can still differ.
This rule needs no agreement. Each round of a ring, of any length, crosses some directed link again, and that link's sender refuses. A node without slots may always sell to one that has some, which is bound by the rule in turn.
So the market moves a task over a link at most once in the time that the receiver needs for its batch and its queue. The memory ends with the session, and tasks that a node cannot run are exempt.
Two nodes that each took the other to be ten times as fast handed one task over 16 times in half an hour. Now it is at most four.

**A node's last results do not wait for more.** They lay in an open pack for up to 200 s. Such packs have a pace of their own, a sixth of the usual one, lest a trickle of tasks double the packs.

## What each gains

All is simulated on a busy host, one run each, and every audit was clean. The figures are times the limit. These are the seeds that we tuned on:

| | `--ordinary`, 7001, 7002, 7004 | Its payload on 7002, GB | Short, 7001 |
| --- | --- | --: | --- |
| 5a9f84ea | 2.44 on 7001 | | |
| Open ways | 1.38, 1.48, 1.43 | 66.1 | 1.17 |
| And no second sale | 1.33, 1.47, 1.43 | 66.1 | |
| **And last results** | 1.29, 1.36, 1.29 | 66.1 | |
| And [cheap moves](open-ways.cheap-moves.patch) | 1.19, 1.17, 1.17 | 67.0 | |

On new seeds, from 7101 on:

| | 5a9f84ea | As chosen | With cheap moves |
| --- | --- | --- | --- |
| Short | 8.08 | 1.16 | 1.15, 1.15 |
| Short, `--no-cut` | 2.3 at 0.7.0, on other seeds | 1.15 | 1.15 |
| Short: star; flapping; line | | | 1.17; 1.21; 1.66 |
| `--ordinary` | 2.40, 2.48, 2.29 | 1.32, 1.35, 1.33, 1.32, 1.32 | |
| `--ordinary`: star; flapping; line | 2.54; 2.22; 3.21 | 1.27; 1.32; 2.36 | |
| 50,000 short, no cut, on 18 real processes | | | 1.66 |

The real run shared 32 cores at a load of 92. Slots stood idle beside their own node's work for 33% of the time, and with work only in reach for 7%. All nodes ended within two seconds.

"As chosen" was a trial build that gave last results the usual pace, which a plan of this kind does not use up. No measured build told of a home that has only one link, which a test found later.

## What it costs

These are sols of `corvid gen --scripts`, with cheap moves, against 5a9f84ea. The newer build also has four unrelated fixes.

| | Seeds | Tasks on time, of 200,010 | Payload | CPU seconds |
| --- | --- | --- | --- | --- |
| `reference` | 7001 | -19 | +0.2% | 174 to 208 |
| `tactical` | 7001, 7002 | +26, -180 | +0.2%, -0.3% | 266 to 299, 278 to 296 |
| `overload` | 7001 to 7004 | +124, **-653**, -5, -37 | within 0.4% | 269 to 305, 254 to 292, 297 to 297, 250 to 255 |
| `thin` | 7001 | +79 | +0.2% | 227 to 265 |
| `drives`, with `--groups 20`, to 46,000 s | 7003 | -2 of 22,604, and +7 at priority 9 | +0.2% | 189 to 185 |

Only the last two pairs of `overload` and that of `drives` ran side by side. The others' newer runs met a busier host, so their CPU times say little.

**`overload` on 7002 loses 0.33 points, where 0.2 are allowed.** The four seeds lose 0.07 on average. The loss is the same without cheap moves, and other random draws move the old build by only 121 tasks, so it is likely real.
Slots are as busy as before. Repeats rise from 1.94% to 2.08%, 158 more results miss a contact, and 488 more that are not yet due are missing at the end. The cause was not traced.

At first a node that is no plan's home looked through its open plans at each status. With 3,000 open plans that was a quarter of the processor time, and `many_plans::when_all_wait_for_their_input`
saw 2.9 to 3.5 times the cost where it allows 3. Three models took that for a flaky test on a busy host. The node now notes it at its chores, and as it adopts a plan.

## What lost

Figures are for `--ordinary` on the tuning seeds, each change alone beside 1.33, 1.47 and 1.43.

| Option | Result | Why not |
| --- | --- | --- |
| Fresh news of home, and two links with half an hour left, make the way open | 1.43 to 1.50 on other seeds | It has two thresholds, a rover with one link gains nothing, and each side guesses for the other |
| A wait on an open way counts twice, or four times | 1.32, 1.29, 1.29; the same for up to 7% more payload | It also changes what runs next |
| A fifth of the charge for a link's time | 1.33, 1.34, 1.34 | 3% more payload |
| Neighbours' time counts at 0.99, not 0.96 | 1.38, 1.34, 1.33 | It gains less |
| Neighbours are reached at once | 1.48, 1.47, 1.38 | Our guess that old cuts kept landers from dealing was wrong |
| Cheap moves: 0.003 of the worth, not 0.01, for work that would run while its way is open | 1.33, 1.29, 1.31; about the same at 0.001 and 0.005 | See below |

**Cheap moves are the best next step.** In a line of four, the source's queue is 1.6 to 1.7 times the far end's with them, and five to six times without. They were left out because three tests then fail, none for a fault of the market:

- `a_faulty_checker_s_wavering_is_not_put_down_to_a_sound_node_s_data` meets [its old fault](../bugs/spot-check-seeds-that-fail.md) again: a steady kind is said to vary.
- In `a_kind_that_does_vary_so_is_named_though_the_like_comes_late`, the kind is put down to one host and not to processors. That was not traced.
- In `a_task_that_never_gives_a_verdict_fails_and_its_neighbours_finish`, the retrial goes to a fourth node, whose first loss is excused. That makes four runs, and the test allows three.

The first pins a seed, and flips with any shift of timing. It failed again without cheap moves, once other changes to sharing had come in.

## What stands in the way

A line stays far from the limit, since it has to pass its backlog down one link at a time. Each hop waits for a status, which is two minutes with ordinary tasks, and leaves a shorter queue than the last.
The limit counts no links. A way of more than eight hops, or to more than 16 homes at once, falls back to the mean waits.
