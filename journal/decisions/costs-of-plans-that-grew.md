# Costs of plans that grew faster than the job

**The problem.** Testers, who are models, had seen seven costs grow with what came before them, each at one size. The target is at most twelve times the cost for ten times the job.
`python3 -m bench.growth` now plays each at both sizes on three real nodes, and checks the answers. Its profiles showed two more: orders by name for a revised plan, and seals under CSV rows.

Figures are processor seconds of the busiest node, with all its threads, in an optimised build without link-time optimisation. "Before" is 5a9f84ea.
**The host was busy,** with a load of 70 to 110 on 32 cores, and each figure here is one run. Some had a profiler attached.

| Case | Sizes | Before | Growth | After | Growth |
| --- | --- | --: | --: | --: | --: |
| Revisions of a plan of 1,002 tasks | 30, 300 | 1.23, 152 | 123 | 0.42, 10.2 | **24** |
| Then `status` of all plans | | 0.11, 44.8 | 426 | 0.02, 0.09 | 5.8 |
| Then ten of `status` of that plan | | 0.05, 1.65 | 32 | 0.03, 0.12 | 4.4 |
| Orders by name, for a revised plan of 500 times as many tasks | 40, 400 | 0.87, 72.0 | 82 | 0.15, 1.27 | 8.7 |
| Seals, each under 100 CSV rows | 200, 2,000 | 1.74, 166 | 95 | 1.22, 12.5 | 10.3 |
| Seals under one gather | 500, 5,000 | 6.37, and over 130 when it was stopped | over 20 | 4.75, 58.0 | **12.2** |
| Single orders (see below) | 2,000, 20,000 | 6.59, 186 | 28 | 6.62, 74.7 | 11.3 |
| A seal of 95 inputs that all gathers share | 20,000, 200,000 | 0.65, 6.68; 324 MB | 10 | 0.05, 0.13; 55 MB | 2.5 |
| The start after it | | 0.33, 5.99 | 18 | 0.08, 0.19 | 2.2 |
| A chain of short steps | 5,000, 50,000 | 36,687 steps in the 900 s allowed | | 14.2, 153 | 10.8 |
| CSV rows with their own estimates (see below) | 20,000, 200,000 | 14.4, 182 | 12.6 | 17.6, 191 | 10.8 |
| Results in doubt | 3,000, 30,000 | not run | | 4.95, 52.3 | 10.5 |

The gauge changed after two of the first runs. The orders' plan then had no task that lends, which is the easier case, and the rows' status was asked twice a second, which is the harder.
`check_some` had been given a queue before this work.

The rows' two runs met different loads, so they show no gain in the total. At a fifth of the sizes, before and after were then run in turn, three times each. These are the larger size's seconds:

| Case | Size | Before | After |
| --- | --: | --- | --- |
| Revisions | 60 | 4.26, 4.35, 4.32 | 0.85, 0.93, 0.89 |
| `status` of all | 60 | 0.43, 0.46, 0.41 | 0.02, 0.02, 0.02 |
| Orders for a revised plan | 80 | 3.67, 2.75, 3.27 | 0.22, 0.22, 0.21 |
| Seals under rows | 400 | 6.96, 6.78, 6.19 | 2.12, 2.35, 2.28 |
| A seal of shared inputs | 40,000 | 1.03, 0.96, 0.94 | 0.05, 0.06, 0.04 |
| A chain, once each | 15,000 | 59.7 | 37.2 |

## What changed, and what each gains by itself

The shares are of the profile before. The counts are those of `crates/core/tests/growth.rs` at its two sizes, with that change taken out.

| Cause | Share | Change | Count without it |
| --- | --: | --- | --- |
| Each name of a file was looked up in every revision | 54% | `Finder` lists a revision's names, once as many questions have been asked as it has names | 35,650 and 148,585 allocations, where the size should not matter |
| The search for a plan's revisions got all of them again from each | 21% | `KinWalk` remembers what it has given. The tracing of outdated tasks shares one `Versions` for each family, and `status` of all one snapshot | 489 and 15,568 |
| An order by name spelt out every task of a revised plan | | `latest_meant` | 1,047 and 10,047 |
| Each order worked all loans out again | 50% | A pass rests for a millisecond for every 100 blocks, runs and names that it went through | 641,999 and 64,019,999 items |
| Each correction of an estimate, and each round of chores, went through all blocks | 20% and 10% | The same rest | 30,900 and 300,900 for 30 corrections |
| A seal had a waiting gather's inputs spelt again | 98% | It does not. A void input only shortens the list | 23,996 and 204,716 |
| A seal went through all inputs of a table | 94% | A table that has been asked 16 times sorts them | |
| A seal went through every item in memory twice | 33%, after the above | A pack knows its first and last raw name. With the quicker order of names' keys, 98 s became 58 | |
| A void input was noted for each task that shares it | 99% | `Voids` keeps ranges, and two counts a task | 592,019 and 6,513,275 bytes |
| `unnoted` compared all short tasks with all noted ones | 95%, by a tester | The agenda tells what changed, and the rest wait in line | 447 and 16,218 tasks |

## Options that lost

None of these was built.

| Option | Why not |
| --- | --- |
| Work out only the loans that an order touches | A loan is the most pressing need of all readers, so taking one back from a shared input goes through all those anyway. It would be a second algorithm that must agree with the first |
| Sum a plan's blocks by class, for the tempo | Chores go through the blocks in three places, and through the runs in four. One rest bounds them all, and any that is added |
| Always index revisions, and always sort tables | Most questions are single, and most tables meet no seal. Both would pay for nothing |

## What it costs

- In a rush of orders or corrections on a large plan, loans and expected runtimes follow after the rest: 2 s for 200,000 items. The first is acted on at once, and so is any with under 1,000. An order itself never waits.
- A well-connected node with over 60,000 open blocks and runs of very short tasks does its chores less often than every 0.6 s: every 2 s at 200,000. It notices a lost worker that much later.
- A sorted table takes four bytes more for each input or name, which the limit on plans' memory does not count. A revision's comparison may list a million names, in about 50 MB, while it lasts.

## What stands in the way

- **Revisions, at 24.** Each still looks once at every earlier one, for some 0.15 ms: it takes their states, traces which tasks stand, and lists their names. No part had over a fifth of the last profile. Twelve needs 0.02 ms, so all three
  would have to be kept from one revision to the next. The 300th takes about 60 ms, by arithmetic.
- **Seals under a gather, at 12.2,** which is within this host's noise. Each still asks every pack in memory one question.
- **An order or a correction that comes alone** still costs one pass, and `status` of a CSV plan goes through its open rows.
- **Four sols of CSV rows still fill the 384 MiB.** That grows no faster than the job. By arithmetic a row with its own estimates takes about 200 bytes beside its strings, so the 256 that are counted are about right. Less needs a table of columns
  in place of `Block`, to which every layer holds references.

## Wrong guesses

- The first chain, whose steps had one input, grew only 11.3 times before any change. Its steps wait for their lead, and are never short.
- The first test of corrections passed without the rest. Its rows merged into few blocks, and the larger plan ran fewer classes.
- A third of the seals' profile was not the search but the comparison of two names' keys, which copied them byte by byte. Over a quarter of the revisions' was `memcmp` of an empty stem, which takes a slow path.
