# What the fixes of 0.6.0 cost

Two tables compare d5aee4c0 (0.5.0) with 72833c60. That commit has the main fixes, but not the mends of what testers then found in them.

## Tiny tasks

Four one-slot nodes ran 10,000 tasks of `crates/runner/examples/tiny.c`, on a 32-core AMD EPYC that ran nothing else. The two builds took turns, three times each. Figures are medians, with the range in brackets.

| | 0.5.0 | 72833c60 |
| --- | --- | --- |
| Tasks a second, with `checks_writes` | 3,772 (3,681 to 3,920) | 3,247 (2,885 to 3,279) |
| Tasks a second, without | 3,582 (3,524 to 3,800) | 1,768 (1,728 to 1,774) |
| Processor time a task, with `checks_writes` | 1.31 ms | 1.52 ms |
| Processor time a task, without | 1.39 ms | 2.98 ms |
| The slowest of 20 plans of one task, without | 27 ms | 5.7 s |

A kind without `checks_writes` takes [two runs](../decisions/every-script-runs-twice.md) for each accepted result, where it took one. The 14% that the other kinds lose was not traced to any one fix. Nor were the 5.7 s, which came in every run.

The same runs were repeated at 8d4e5825, which has the later fixes too. Each run's tasks a second:

| | 0.5.0 | 8d4e5825 |
| --- | --- | --- |
| With `checks_writes` | 3,921, 3,458, 3,658 | out of time, 2,359, 2,264 |
| Without | 3,921, 3,365, 2,050 | 626, 1,227, 1,172 |

The host took processor time from the first run of 8d4e5825 and the last of 0.5.0. The further loss was not traced. The two threads that each run now starts, to notice a hung mount, are a guess.

## Runs for each accepted script

Three nodes ran ten tasks of each bash script, with no faults and without `checks_writes`. Each start opened a file of its task, and inotify counted the openings. The later build is the one that first [served semaphores](../bugs/refused-semaphore-cuts-both-runs.md).

| Starts for each result | 0.5.0 | Later | 0.5.0, no namespaces | Later, no namespaces |
| --- | --: | --: | --: | --: |
| A pipeline that prints | 1 | 2 | 2 | 2 |
| A pipeline into `{output}` | 1 | 2 | 2 | 2 |
| A script that writes while a background step runs | 1 | 2 | 2 | 4 |

## Waits

- A seal can wait for every node after an upgrade, a restore or rot.
- After a node that writes letters loses its disk, sweeps wait for one `silence`.
- A result is final one round trip later, or at the next contact.

## The main job

One simulated sol of the reference survey, with 63 nodes and 200,010 tasks. Every audit was clean. Its tasks are synthetic, so these figures leave out second runs.

| Seed | On time in 0.5.0 | On time at 72833c60 |
| --- | --: | --: |
| 71 | 196,329 | 196,330 |
| 72 | 194,399 | 194,399 |
| 73 | 191,549 | 191,549 |

The surveys of `corvid gen --sols 1 --seed N` are others. At 204cf3b9, where [an acceptance takes a further round trip](../bugs/accepted-then-disputed.md), each had a clean audit:

| Seed | On time in 0.5.0 | On time at 204cf3b9 |
| --- | --: | --: |
| 71 | 183,789 | 183,762 |
| 72 | 195,979 | 195,978 |
| 73 | 177,529 | 177,361 |

Not measured: the other regimes, 63 real processes, memory at 1,000 nodes, and the ledger's size over a long mission.
