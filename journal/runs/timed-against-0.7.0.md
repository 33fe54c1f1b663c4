# Timed against 0.7.0

Each comparison had a virtual machine that ran nothing else, with 32 AMD EPYC cores. The first had Linux 6.18, and the others the same image. Old and new took turns, old first,
three times each with no warm-up. Every run is here, in order, parted by semicolons. 0.7.0 is 014e48e9.

**Tasks with no input are over half as fast again. Python scripts are slower in every pair of runs, and that is not fixed.**

## Tiny tasks

These are release builds under `bench/tiny_tasks.py`, with `--cases plain` and with `--cases python --share 3`. That is 20,000 and 4,500 tasks, and every result was checked.

| | 0.7.0 | 133da4e3 | Of the medians |
| --- | --- | --- | --: |
| No input, a second | 2,446; 2,351; 2,676 | 3,768; 3,887; 4,217 | 1.59 |
| Its processor time, µs | 2,393; 2,487; 2,170 | 1,836; 1,788; 1,630 | 0.75 |
| Python, a second | 214; 181; 217 | 178; 176; 201 | **0.83** |
| The interpreter's processor time, ms | 15.0; 17.7; 14.8 | 16.8; 16.9; 14.7 | |
| The rest of a slot's time, ms | 3.7; 4.4; 3.6 | 5.7; 5.9; 5.2 | |

The interpreter's own time wanders by a fifth with the host, so 0.83 overstates the loss. The pairs give 0.83, 0.97 and 0.93. What stays is 1.5 to 2 ms for each task.

### Where Python loses it

[Probes](timed-against-0.7.0.gaps.patch) note when a node sends an order and gets a verdict. These builds lack link-time optimisation, and ran 3,000 tasks. Ranges are over four nodes and three runs.

| | 0.7.0 | 133da4e3 |
| --- | --- | --- |
| Tasks a second | 221; 210; 215 | 202; 197; 202, which is **0.94** |
| From order to verdict, mean ms | 15.9 to 17.0 | 16.8 to 17.8 |
| From verdict to the next order, mean ms | 1.6 to 1.7 | 2.5 to 2.6 |
| Its median, and its 90th percentile | 1.5 to 1.6, and 2.1 to 2.3 | 1.9 to 2.0, and 4.6 to 5.1 |
| From the first node's end to the last's, ms | 63; 33; 48 | 58; 47; 82 |

So the sharing is even, and the plan's end is not the cause. A third sitting split the wait, with 1,050 tasks at `opt-level` 2. It also turned off three things in the warden, **once each**.

| Mean ms | 5a9f84ea | 133da4e3 | Processors given up before the verdict | The warden not on the task's processor | No lasting listener |
| --- | --- | --- | --: | --: | --: |
| Tasks a second | 198; 197; 189 | 186; 186; 189 | 193 | 180 | **203** |
| From order to verdict | 17.3; 17.4; 17.9 | 18.4; 18.3; 18.1 | 17.7 | 18.9 | 17.6 |
| The bundle's hash | 0.81; 0.81; 0.85 | 1.16; 1.12; 1.12 | 1.08 | 1.15 | 0.83 |
| Staging, and the node's step | 0.30; 0.29; 0.30 | 0.48; 0.46; 0.49 | 0.44 | 0.48 | 0.30 |
| Starting the next job | 0.13; 0.14; 0.14 | 0.25; 0.29; 0.24 | 0.27 | 0.24 | 0.14 |
| The look at the program, and the order | 0.60; 0.60; 0.61 | 0.77; 0.80; 0.81 | 0.78 | 0.90 | 0.52 |

**The loss comes with [the warden's lasting listener](../decisions/a-tiny-tasks-slot.md#the-wardens-own-listener).** Without it no phase is slower than in 5a9f84ea, beyond the spread.
With it the medians of the first three waits hardly move, and their slowest tenths are about twice as slow. Yet they are the node's phases, which never touch the listener.

Each of them wakes a thread. My guess is that a new filter and teller for each run keep idle processors of a virtual machine awake, or move the tasks among them. That was not tested, nor was bare metal.
Linux 7.1 and later need no listener for such a run. On a busy machine with 7.3, 0.7.0 ran 93 a second and fd68ad38 92, side by side, once.

I first blamed the sharing, then the node's steps, then a lock held over a sync. On that busy machine the nodes did equal shares, the steps' profiles were alike, and syncs of 60 ms did not lengthen the new build's wait.

### Why it is not fixed

| Option | Verdict |
| --- | --- |
| No lasting listener | It is part of the first step of the gain for tiny programs, and probably most of it. |
| Close it after a long run | Each return doubles the next delay, so a few stalls would cost tiny programs the listener for good. |
| Install it only after a run of under 10 ms | The one to try. It rests on one run and an unknown mechanism, makes the tests of reuse depend on the clock, and cannot be tested on 7.3. |
| Hand over jobs of more than 10 ms ahead | That would hide the whole wait, which was 9% of the slot in 0.7.0 too. It is a change of policy, and needs the regimes run again. |

## The other interfaces

This is `bench/run results rows api items`, whose source is the same in both commits. The new build's cores waited 0.4, 3.0 and 10.8 s for the host's, and the old one's 0.3, 1.3 and 0.8.

| | 0.7.0 | 35994517 | Of the medians |
| --- | --- | --- | --: |
| Tiny results a second | 4,551; 4,668; 4,847 | 7,684; 7,219; 6,863 | 1.55 |
| Plans of 10 with no pause, median ms | 141; 198; 198 | 59; 59; 59 | 0.30 |
| Their worst | 200; 201; 202 | 199; 115; 127 | 0.63 |
| 200,000 rows of CSV, ms | 840; 884; 961 | 842; 864; 903 | 0.98 |
| Of JSON | 1,040; 942; 958 | 1,069; 978; 1,009 | 1.05 |
| Of TOML | 867; 924; 845 | 905; 948; 912 | 1.05 |
| The worst of those 15 plans | 1,088; 1,178; 1,146 | 1,078; 1,189; 1,086 | 0.95 |
| A template of 200,000 tasks, ms | 28.8; 22.2; 30.0 | 29.5; 21.7; 30.0 | 1.02 |
| Of 3 million | 129; 115; 127 | 136; 122; 145 | 1.07 |
| Status of 200,000, ms | 1.2; 4.0; 4.2 | 0.9; 3.6; 1.3 | 0.33 |
| Of 3 million | 1.7; 1.5; 1.4 | 1.9; 4.3; 1.9 | **1.27** |
| That lander's peak, MB | 56; 59; 57 | 62; 61; 63 | 1.09 |
| Items of 1 kB in batches, a second | 85,816; 84,821; 81,137 | 84,008; 81,756; 78,899 | 0.96 |
| One a call | 16,444; 15,775; 16,816 | 17,278; 17,265; 15,826 | 1.05 |
| Items of 4 MB, MB/s | 414; 565; 598 | 589; 566; 547 | 1.00 |
| The end of a trickle saved, ms | 110; 118; 128 | 128; 137; 95 | 1.08 |
| The slowest of five restarts, ms | 415; 154; 113 | 127; 131; 123 | 0.82 |

Only the status of 3 million tasks is over 10% worse, by 0.4 ms. It was not traced. The smaller status jumps between 1 and 4 ms in both builds, so it may be chance. No other peak of memory grew by over 6%.

## Not run

The `responses` benchmark, `bench.growth` and `bench/store_growth.py` did not fit the time. The figures of the last two are still those of a busy host.
