# Submitting ahead

## The problem

A plan that is known an hour before its data comes has more tasks on time, because its tokens and shared inputs are in place when a team is cut off.
But deadlines counted from the submission. A planner who submitted early had to add the lead to every deadline, and the file was wrong as soon as it was submitted at another time.

## The design

A plan's `start` is a mission time, and a key in the tail of its definition, so plans without one keep their ids. It takes the place of the submission time in the header, as a repeat's beginning already did.
Leases, dozing, takeovers and the outlook therefore needed no change. A deadline that is written as a time is stored as a span from the start.

- **Deadlines as times with no `start`** are refused. Spans set the length of leases, and the file would mean another plan at each submission.
- **A bare duration as the `start`** is refused too. `"1h"` reads as "in an hour", which no stored definition can mean.
- **Tasks wait for the start,** as those of a repeat do, even if their inputs are there. Only timed plans wait for a wall clock.

An input that 64 tasks share was already spread once a plan was known. One that a few tasks share was asked for only when a lead input came, which may be during a cut.
A holder now asks for those while the plan has yet to begin. Spreading them to everyone would fill disks with other rovers' files.

## What it gains

Simulated `tactical`, with a first hour in which every rover meets the home, and frames from then on. Tasks on time, of 200,010:

| | Seed 501 | 502 | 503 | Gain |
| --- | --: | --: | --: | --: |
| Submitted as the frames begin | 140,553 | 125,166 | 120,457 | |
| An hour early, with `start` | 149,096 | 134,915 | 126,285 | 6.2% |
| An hour early, with an hour added to each deadline | 149,219 | 134,840 | 126,305 | 6.3% |

So `start` gains what the arithmetic did, and no more. Deliveries on time rose from 97.1% to 99.4% of those with a path, on the first two seeds.
All shared inputs of that regime are popular, so fetching ahead has only its test: a rover that is cut off before the start runs its tasks, and without it runs none.

## A week's lead for repeats

Repeats were made as far ahead as the `silence`, which a storm outlasts. The case is `--regime storm --rovers 20 --sols 8 --groups 10 --grain 20`, with the first sol's plan as a standing plan.

| Seed | On time, two days ahead | Seven sols ahead | Frames refused |
| --- | --: | --: | --- |
| 9201 | 14,236 | 15,253 | 0 and 0 |
| 9202 | 13,243 | 14,246 | 131 and 184 |

The second column also has the rules of [what a short team sends](what-a-short-team-sends.md). **The gain has a price on a rover that fills up in the storm:** it now makes results there, which take room from its frames.
The lead by itself gives 14,411 on time and 174 refused in seed 9202.

A tester that is a model then tried smaller storms: `--rovers 10 --groups 2 --grain 100`, as a standing plan of 2,880 tasks. Each cell has the tasks on time and the frames refused.
The two rules apply once a cut has outlasted the `silence`. A rover then starts no work below priority 9 unless it has room for so many sols of raw data.

| Seed and disk | 0.6.0 | No rule | Room for two sols | Room until the cut is a week old (chosen) |
| --- | --- | --- | --- | --- |
| 9321, 36 GB | 1,311, 269 | 1,332, 268 | 1,314, 262 | 1,314, 262 |
| 9322, 36 GB | 1,177, 97 | 1,272, 109 | 1,191, 99 | 1,194, 98 |
| 9323, 36 GB | 1,450, 102 | 1,503, 102 | 1,451, 98 | 1,462, 100 |
| 9324, 36 GB | 1,086, 347 | 1,088, 340 | 1,089, 334 | 1,089, 334 |
| 9311, 48 GB | 1,635, 0 | 1,699, 0 | 1,669, 0 | 1,628, 0 |
| 9313, 48 GB | 1,698, 0 | 1,793, 0 | 1,786, 0 | 1,716, 0 |

So results made late in a storm cost frames in every seed that refused any. The chosen rule gives up nearly all of the lead's gain on small disks.
The milder one keeps more, but still refuses frames in a cut of six sols, and tasks can be run later. To delete unsaved results instead would break promise 1 if a peer had just taken a copy.
In seed 9202 the chosen rule has 13,923 on time and 173 refused. [The rise from 131 was later traced](results-make-way-for-frames.md).
`why` says of a task that is held back so only that it waits for a slot.

On two real nodes, a week of repeats of 200,000 tasks each, without their inputs, left a node at about 50 MB, and one cancel of all took 0.06 s. A store of 0.6.0 had its week a minute after the upgrade.
The lead has one more price: a week's output names are bound, and a new program version fails a week of repeats.

`check` asks its model a third time, as if every node had the plan, and prints the difference. It counts only the news of the plan, and not its shared inputs,
so it understates: 0.7% of the tasks in a sol of `tactical`, where the runs above gained 6%. So its line gives the figure as the tasks whose rovers hear too late, and not as the gain.

## A mistake

A scenario's record of a plan had one time, which became the start. So a scenario could not cancel a plan between its submission and its start, and the swarm's generator panicked. It now has both.
