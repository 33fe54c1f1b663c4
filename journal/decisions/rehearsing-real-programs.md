# Rehearsing with real programs and files

## The problem

A model that played a planner could not try a sol with its own programs. `[[produce]]` fed them noise, bundles were refused, and a run that accepted 0 of 3 tasks
ended with "audit clean" and exit 0. The audit recomputed only stand-ins, and counted no slot time for anything else. So every figure on real processes was one of stand-ins.

## What a fast clock means for a real program

The reference sol has 2,280 slot hours. At 200 times the speed that is 41,000 processor seconds in under 11 minutes, with 132 slots busy at the peak.

| Option | What follows |
| --- | --- |
| A program's real time is its runtime, as before | Programs that fill their estimates need 132 cores. Ones that fit 32 cores leave the slots nine tenths idle, so nothing is scheduled. A planner's machine is not their rover either |
| Lower the scale until the cores suffice | The cores needed do not fall, since a busy slot is a busy core at any scale |
| The benchmark's scripts sleep | It works for the benchmark alone. Planners would have to change their programs, and tell them the scale and each node's speed |
| **The runner holds the slot for the rest of the estimate** | Chosen. It uses the stand-ins' noise and their record of runs, so `sim` and `run` play the same sol, and slot time and causes of lateness are reported for real programs too |

The first three were worked out, and not run. The price is that a rehearsal believes the plan's `runtime`. Only a program that is slower than that shows, so the summary counts those, and names a scale that fits.
Limits stay in real time, because the program runs in it.

## What `data_scale` means for a file

Corvid cannot shrink a picture, or a program's output. Storing each file whole and counting it once would need a scale for each item, in the core and in the emulator, which sees only ciphertext.
So a stored byte still counts `data_scale` times, and a block states the `scale` of its files. `run` refuses any other. Without that, a planner who put real frames into a scenario of `gen` would have had each 4 MB count as 4 GB.

## Checking results

| Option | Why not |
| --- | --- |
| Compare the duplicates that happen anyway | They are a few percent of the runs |
| Check that each result's lineage names the right inputs | It takes the node's word, and misses a program whose bytes vary |
| Run each task again on the bytes that nodes served | Those would have to be kept, and copied between machines |
| **Run the plan again from the scenario's files** | Chosen. Only hashes are compared, by the check that stand-ins already had |

That shares the runner with the nodes, so a fault of the sandbox would repeat in it. The benchmark therefore checks once more, with plain processes and its own reading of the plan, against the bytes that `corvid get` writes.

Failures are counted from the logs on the disks at the end. A record in the runner was the first plan, but it misses a gate that cannot be settled and an output that was not written, which are a planner's likely mistakes.
The API's `failed` comes only after three nodes and a vote.

## The main job

`bench/own_sol` destroys the rover with the most tasks and cuts a lander's power for 14 hours, both at 0.3 sol. **Simulated,** with one run each:

| Of the ceiling, for seed | 1 | 2 | 3 |
| --- | --: | --: | --: |
| `lander-2` goes down | 99.5% | 99.5% | 100.0% |
| The home goes down | 99.5% | 99.2% | 100.0% |

The cuts below ran once each, side by side, with 12 rovers at 200 times the speed. The build had debug assertions, and other work kept the machine of 32 cores at a load of 70 to 150.

| | 4,010 tasks, ten times as long | 40,030 tasks |
| --- | --: | --: |
| On time, of the ceiling | 98.2% | 99.7% |
| Accepted, and the same when the audit ran them again | 3,696 | 38,255 |
| Equal to a run by hand | 3,696 | 38,255 |
| Runs that took longer than their runtime | 2% | 39% |
| Late agreements, which failed both audits | 2 of 876 | 3 of 967 |

No other promise was broken. In the first run's late windows a thread had waited 37 and 49 mission seconds for a processor. So these runs say nothing of promise 5, which needs [steady processors](../runs/where-the-time-goes.md#late-agreements-on-a-shared-host).

By `perf`, a task costs 17 ms of processor time: 12 for Python, nearly all in its start, 1.6 for the warden, and 3.5 for the node and the emulator. At the full sol's peak of 630 tasks a second that comes to 11 cores.
So the scripts are plain Python, and there was no need for a language that starts faster.

## Runs that ended well and should not have

A model that had written none of this played nine tasks on three nodes. Each of these ended with "audit clean" and exit 0.

| What was wrong | The rule now |
| --- | --- |
| A frame was edited after its put. The audit silently dropped what was built on it, and so passed a program that printed the time | A file that is not the one that was put is a failure of the audit, and all unchecked results are counted |
| The plan read `9.png` and the folder had `9.txt`: 0 of 9 accepted | A kind of which no task was begun exits 1. Inputs that nothing produces get a warning, and no refusal, since a few samples for a large plan are a fair rehearsal |
| A program varied, and `verify` kept it from being accepted | A flag with two different outputs exits 1, unless the scenario spoils results |
| A program hung | The audit runs each task that was begun and never ended |

For the hang, "still running past its runtime at the end" was the first idea. But 39% of the main job's runs overran on a loaded machine, so it would fail by chance.
Waiting for the kind's time limit takes at least 10 minutes. So the audit allows the plan's `runtime`, unscaled, and 10 s for a start, and stops at the first failure.

The audit now settles `when` and `optional` from its own results. Before, it skipped those tasks and all that was built on them, and never saw a result that should have been empty.
It does so with its own reading of the rules, apart from the parser of findings.

The tests played for a fixed 15 s, and a slow machine could have failed them. `SIGUSR1` lets them wait for a condition instead, and most now take about 3 s.

## Left open

- The audit leaves out editions. A fault in making one would pass, and only the count of unchecked results shows the gap. `known_issue_so_are_their_editions` is expected to fail.
- A hang is not looked for in a gather that lacks an input, or in a task whose inputs were never accepted.
- The faults that spoil results act only on stand-ins.

## The first try at full size

`bench.own_sol` of 5960aaea, seed 1, was begun on 32 cores that were also building and testing, at a load of up to 200. It had 58,049 tasks accepted after 13 mission hours, where stand-ins on an idle host have over 100,000.
It was stopped at 24 hours, and gives no figure. The run needs the machine to itself.

The second try was of 14a2161a, seed 1, at 200 times the speed, alone on [the shared host](../runs/where-the-time-goes.md#late-agreements-on-a-shared-host).
It had 183,503 of 200,010 tasks on time, which is 99.0% of the ceiling. The audit ran all 183,518 accepted tasks again, and found no wrong answer.
**The audit failed, with 13 late agreements** and nothing else. They were not traced, and the host held the emulator up for 21 real seconds.
6,124 of 203,365 runs outlasted their runtime, so the report asks for `--time-scale 88`. The comparison with runs by hand was stopped unfinished.

The third try was of ca5e3d19, seed 1, at 88 times the speed. It had 184,140 tasks on time, which is 99.4% of the ceiling. The audit ran them all again, and
all 184,140 were fetched and equal a run by hand. **The audit failed again, with 4 late agreements** in 4,627 windows, and a stall excused 3 more.
All four lie within 12 real seconds, between 44,632 and 45,674 s of the sol, and on four different pairs. That points to the host, but it was not traced.
The run was not alone: up to seven cores traced swarm seeds and built tests at the lowest priority, and the host took 3% of all processor time. The minute of promise 5 lasts 0.7 s at that speed.
891 of 200,581 runs outlasted their runtime.

## Why the comparison never finished

It ran for over four minutes without a word, and the guess was that it used one core. It used them all. A run by hand costs 19 ms, nearly all of it Python's start,
so 183,518 need 58 CPU-minutes, or two minutes on 32 idle cores. The fetch came before that, and a reading of both sets of files on one core after it.
On a loaded host, a cut of 17,993 results took 23 s to fetch and 127 s to compare, and all were equal.

`python3 -S` saves only a quarter, and forking a warm interpreter would no longer be a plain run. But the runs by hand do not depend on the fleet.
So they now come first, on a machine that need not be idle, and only their hashes are kept.
