# Where a second run is made, and what it costs

## The problem

A node that cannot tell whether a run was disturbed has each result confirmed by a second run. No figure showed that: the simulator, the ceiling and the
roofline ran every kind once. A tester that is a model counted the runs, and found that they cost 15% of `reference` and 42% of `tactical`. It also found four faults.

| | Fault | Change |
| --- | --- | --- |
| A | Once its lease had ended, a holder claimed its own task between the two runs. That gave up on the first result | A holder that may repeat a run does not claim |
| B | The market priced one run, and put urgent work off | An unsure node doubles a task's work until it has a result |
| C | The second run waited up to two minutes for an idle neighbour's status | It is earmarked at once for a peer with a free slot. So is that of a `verify` or flagged task |
| D | A rover that was cut off after it had handed the token on could not read its own result for 18 hours | It claims when the lease ends, if a reader is on its side or it is cut off itself |

The first trial of A barred any claim by a node with an unsaved result. By reading, a rover that is cut off with that result and without the token would then
never confirm it, so A covers only the holder.

## Counting

A node tells the fleet in its profile if it is unsure. That takes no new format, and a fleet of sure nodes sends the same bytes as before.
A scenario names such nodes under `unsure`. The outlook, `check` and the ceiling's load take the unsure hosts' share of a block's computing as its share of second runs.
The roofline owes a run for each first run on an unsure node, and lets any node that could have made the first pay it. It now counts the second run of `verify` too.

## What each change gains

Tasks on time, and in brackets those with three or more runs, from `corvid gen --sols 1 --groups 40 --grain 5 --scripts --unsure all`. Each is one run of the simulator, with a clean audit.
Seed 1 has 60 rovers and was the first look. Seed 9103 has 20, to spare a busy machine. Nothing was tuned after either.

| | `reference` 1 | `reference` 9103 | `tactical` 9103 | Payload of the three, GB |
| --- | --: | --: | --: | --- |
| No change | 29,030 (4,672) | 10,720 (2,389) | 4,198 (1,971) | 2,408; 778; 806 |
| A alone | 30,525 (882) | 11,151 (742) | 4,438 (734) | 2,392; 772; 803 |
| B alone | 29,678 (4,884) | 10,798 (2,382) | 4,426 (1,724) | 2,362; 764; 808 |
| C alone | 28,864 (4,619) | 10,614 (2,370) | 4,272 (1,944) | 2,409; 777; 812 |
| D alone | 28,995 (5,414) | 10,640 (2,589) | 4,200 (2,378) | 2,406; 775; 807 |
| **All four** | **30,979 (1,745)** | **11,230 (1,051)** | **4,519 (989)** | 2,363; 764; 804 |
| Same node, alone | 29,511 (5,006) | 10,780 (2,430) | 4,364 (1,927) | 2,106; 710; 756 |
| Same node, with all four | | 11,324 (607) | 4,635 (523) | 702; 757 for the last two |
| All four, half of the rovers unsure | | 11,682 (639) | | 689 |
| No node unsure | 37,986 (0) | 11,736 (67) | 6,930 (21) | 1,811; 659; 673 |

The roofline of `tactical` 9103 is 7,816 with no node unsure and 5,350 with all, so Corvid has 89% and 84% of it. A survey of stand-ins has the same step hash as before.

C and D gain no tasks, and cost up to 1%. They are for the waits: a task of a minute is accepted within 135 s, and the cut-off rover reads its result after
its lease of three hours. D adds third runs for 1.5 to 3% of the tasks, since the holder has often made the second.

## Where the third runs came from

A second tester, also a model, sorted the tasks of `reference` 9103 by the nodes of their runs. It found two causes of needless runs.

- **E.** A maker whose result was unsaved counted as the task's debtor, and so claimed the task back as soon as the lease was over, from a neighbour that was in touch. It now waits for the holder.
- **F.** D had every cut-off rover repeat its results, though the holder had mostly done so. With no reader on its side, a rover now does that only when it has no other work.

| | On time | Three runs | Four or more | `tactical` 9104: on time, three runs |
| --- | --: | --: | --: | --- |
| Before | 11,230 | 456 | 595 | 4,222; 250 |
| E alone | 11,273 | 342 | 598 | |
| F alone | 11,284 | 247 | 593 | |
| **Both** | **11,330** | **74** | 605 | 4,271; 112 |
| E, and no D at all | 11,301 | 35 | 595 | |

Nearly all that have four runs were done on both sides of a long cut, twice on each. That is the price of claiming from a silent holder: with sure nodes, 282 tasks of this sol run more than once.

## Two hosts that disagree

Each node had one say, so one disturbed run failed a task that only two nodes may run. A node whose one result is unsure now runs it once more, if no further host is expected.
Two nodes must still agree. On six real nodes under cuts and kills, three of them unsure and cutting a fifth of their runs, 27 of 160 tasks failed before.
With this and [the sole host by every fleet file](../bugs/old-fleet-file-lets-one-node-outvote.md), 1 failed, and 4 on another seed. No read gave a cut output.

## Open: first runs up to a short deadline

Three unsure slots get 24 tasks of 5 s, due in a minute. 18 would fit, the outlook says 17, and 12 are on time. In the last 20 s the nodes make only first runs.
Handing second runs to busy peers at once, the least loaded first, left that at 12, and changed neither survey above by 0.1%. So it was dropped.
A guess that we did not test: the market expects no votes in time by then, and so values all lanes alike.
`busy_nodes_finish_tasks_instead_of_running_each_once` in crates/sim/tests/sim/second_runs.rs is expected to fail.

## The design that lost: confirm on the same node

[The patch](where-a-second-run-is-made.patch) gives a neighbour no first turn unless the task is flagged. It gains 1 to 3% of tasks and saves 6 to 8% of the payload on top of
the four changes. It would make C needless for unsure runs, and D rare.

But what cuts an output once has habits, such as a killer that always picks the same step. In a trial, about one node in twenty cut a tenth of its tasks, at the same byte in every run:

| `reference` 9103 | Tasks that were cut | Tasks flagged |
| --- | --: | --: |
| A neighbour has the first turn | 74 | 55 |
| The same node confirms | 45 | 0 |

A second run exists to catch wrong bytes, and on the same node it caught none of these. So the neighbour keeps its turn. A limit remains, which probably explains most of the other 19:
a node with no neighbour confirms its own run. `verify` closes that, and a node that makes sure runs pays for neither.
