# Costs at real size

Most of this work was tuned on a host with a load of 60 to 140, some of it with builds for tests. These figures are of release builds of 0.6.0 (be076b66) and d5661d7e,
three runs each in turn, on a machine of 32 cores that ran nothing else. It is a virtual AMD EPYC with Linux 6.18. Each cell has the runs in order.

## Against the aims

| Cost | 0.6.0 | d5661d7e | Aim | |
| --- | --- | --- | --- | --- |
| [A run with a frame and a map of 150 MB](../decisions/kept-inputs.md): MB written | 154.3 each time | 0.8 each time | 1 | Met |
| The same: CPU ms | 428; 435; 445 | 45; 46; 47 | 30 | Missed |
| [Watching a task that sleeps](../decisions/what-a-run-costs.md#watching), ms a second | 6.5; 6.1; 6.4 | 1.4; 1.3; 1.6 | 0.5 | Missed |
| [A hub's worst minute](../decisions/a-hubs-cost.md), CPU s | 2.33; 2.24; 2.32 | 0.322; 0.319; 0.334 | 0.3 | Missed by 7% |
| [Device bytes a byte](../decisions/what-a-small-item-wears.md), at 100 kB a second: the rover | 2.39; 2.41; 2.40 | 1.99; 1.96; 1.98 | 1.5 | Missed |
| The same: a lander | 2.44; 2.43; 2.43 | 2.01; 2.02; 2.03 | 1.5 | Missed |
| [A put that goes to two landers](../decisions/what-a-large-item-costs.md), CPU s a GB | 6.15; 5.33; 5.99 | 5.06; 5.23; 4.94 | 2.0 | Missed |
| Receiving, CPU s a GB | 4.62; 2.43; 2.74 | 2.79; 2.59; 2.54 | 1.3 | Missed, and no gain shows |
| [A lander's start](../decisions/an-index-that-checks-itself.md) after a kill, with 2 million datasets, s | 1.87; 1.94; 1.81 | 0.12; 0.09; 0.10 | 1 | Met |
| [A cut-off rover](../decisions/a-rover-stows.md) with 2.9 million items, peak MB | 1,161; 1,164; 1,167 | 107; 105; 106 | 128 | Met |
| A rover that drains 600,000, peak MB | 303; 312; 309 | 138; 146; 126 | 128 | Missed in two runs |

## What got worse

| Cost | 0.6.0 | d5661d7e |
| --- | --- | --- |
| A rover takes 2.9 million puts, CPU s | 29; 29; 31 | 144; 149; 141 |
| It takes 600,000, CPU s | 6; 6; 5 | 21; 22; 20 |
| It drains those to two landers, s | 30; 31; 30 | 53; 53; 57 |
| Its start and that drain, CPU s | 13; 13; 12 | 33; 35; 32 |
| It lists 1,000 of those by an attribute, ms | 32; 34; 34 | 114; 121; 90 |
| Three nodes are filled with 2 million datasets, once | Within 330 s | Not within 330 s |
| A lander's memory after a start on them, MB | 58 each time | 66; 65; 65 |
| An item of 100 kB each second, CPU ms: the rover | 5.8; 6.2; 5.8 | 6.2; 6.3; 6.5 |
| The same: a lander | 4.8; 5.2; 4.8 | 5.2; 5.3; 5.0 |

The puts, the drain and the fill were [profiled and cut](../decisions/what-stowing-costs.md) afterwards. The other rows were not. The ranges of the last two overlap.

## Full stores

| A lander | 0.6.0: 200,000 datasets | 2,000,000 | d5661d7e: 200,000 | 2,000,000 |
| --- | --- | --- | --- | --- |
| Start after a stop, s | 0.27; 0.23; 0.25 | 1.79; 1.80; 2.04 | 0.06; 0.03; 0.06 | 0.09; 0.11; 0.10 |
| Start after a kill, s | 0.28; 0.23; 0.25 | 1.87; 1.94; 1.81 | 0.07; 0.05; 0.08 | 0.12; 0.09; 0.10 |
| `usage`, ms | 209; 232; 213 | 2,366; 2,473; 2,239 | 1; 2; 1 | 1; 1; 4 |
| `ls --since`, no match, ms | 202; 229; 199 | 1,978; 2,038; 1,961 | 1; 1; 1 | 1; 3; 1 |
| `ls -a`, no match, ms | 198; 219; 210 | 2,122; 2,089; 2,120 | 1; 1; 1 | 1; 1; 1 |
| `ls -a`, 1,000 matches, ms | 262; 253; 259 | 241; 249; 269 | 92; 143; 92 | 102; 103; 142 |
| Database, MB | 38 | 394 | 31 | 322 |

So searches are level, and a start grows by about 0.04 s for ten times the store.

| A rover with 2.9 million items | 0.6.0 | d5661d7e |
| --- | --- | --- |
| Start after a stop, s | 5.2; 5.4; 4.8 | 0.70; 0.73; 0.89 |
| Start after a kill, s | 30.0; 30.4; 29.6 | 0.95; 0.95; 1.16 |
| Memory after it, MB | 1,211; 1,211; 1,210 | 81 each time |

## Method

A run lasted 185 s, with several gauges side by side on three cores in the mean. They shared caches and the disk, which may be why the figures for a GB vary so much.

- **Bytes.** `bench/byte_costs.py`, with `trickle` and `bulk`. The lander is the first of the two, and the other's figures are within 6% of it.
- **Stores.** `bench/old_store.py`, on tmpfs. Each program filled its own landers' stores once, and each run filled its rovers anew. A search is the best of three calls. Neither program drained 2.9 million items before the run ended.
- **Inputs.** Three real nodes ran a shell script that ends at once, with a frame of 4.1 MB and the map: 90 times for 0.6.0, and 600 times for d5661d7e, whose figure includes laying the map out on each node.
  The counts are those of `/proc`, for the nodes and their children.
- **Watching.** The time in `schedstat` of a node's and its warden's threads during 10 s of a `sleep`, less that of the idle node. The scripts for this and for the inputs are not in the repository.
- **The hub.** `corvid gen --regime orbiter-only --sols 1 --seed 71 --destroy 0`, cut to 40,000 s, and `sim --jobs 1`. That seed was tuned on. On time were 91,242 tasks and 91,564.
  d5661d7e had [the probe](../decisions/a-hubs-cost.probe.patch), and 0.6.0 an earlier one that times the same calls. Neither changes a real node, and the same builds ran every gauge.
  With `--jobs 4` the minute took 2.17, 2.16 and 2.12 s, against 0.34, 0.32 and 0.41.

**Later changes are not in these figures.** They include the order in which a rover wakes packs, the reading of stowed rows after a start, and a hub's weighing at once for a rover that waits.
