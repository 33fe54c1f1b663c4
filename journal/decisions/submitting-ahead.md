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

`check` asks its model a third time, as if every node had the plan, and prints the difference. It counts only the news of the plan, and not its shared inputs,
so it understates: 0.7% of the tasks in a sol of `tactical`, where the runs above gained 6%.

## A mistake

A scenario's record of a plan had one time, which became the start. So a scenario could not cancel a plan between its submission and its start, and the swarm's generator panicked. It now has both.
