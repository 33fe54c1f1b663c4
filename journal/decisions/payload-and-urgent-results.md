# Payload, and urgent results

All figures are simulated, one run each. Seeds 301 to 303 were tuned on, and 9201 to 9203 were not.

## Priority 9

The case is `reference` with a check of every tenth frame at priority 9, due in a sol. With so much time, its results waited for
their pack to fill and took one way home. The figure is the median of each task's wait above the least that the contacts allow.

| Seed 301 | Minutes | Metadata, MB | The same, for 20 rovers with all tasks at priority 9 |
| --- | --: | --: | --: |
| Before | 19 | 220 | 55 |
| Sealed in 10 s, and sent wherever a future gains | 7 | 224 | |
| Sealed in 10 s, and sent to every peer | 3 | 236 | |
| The same, if the pack crosses within a second | 4 | 231 | 90 |
| The same, but not sealed early while more such tasks are ready (chosen) | 6 | 225 | 62 |

The last two limits keep a plan that is all of priority 9 from flooding the fleet. Seeds 9201 to 9203 went from 5, 5 and 8 minutes to 1, 1 and 2.

## Payload: the aim of 3.5 times the raw data is missed

[Where the payload goes](../runs/where-the-payload-goes.md) has a full account, and a later trial.

About a tenth of all payload is saved raw data that passes between rovers: as a third copy after twelve hours, as a spill to a lighter
neighbour, or from a rover that has yet to meet a lander. The rule that was tried lets such a pack wait for 36 hours where there is room.
The refusals are those of case A in [a backlog flows to room](a-backlog-flows-to-room.md), in which one team is short of links for 18 sols.

| | Payload in `reference` 9201 to 9203, GB | Times the raw data | Refused in A |
| --- | --- | --: | --: |
| Before | 1,958, 1,862, 2,005 | 3.95 | 293 and 300, on two builds |
| Without such a rule (chosen) | | | 300 |
| A pack waits if its rover meets a lander at all | 1,738, 1,731, 1,748 | 3.54 | 379 |
| Only if the forecast contacts can carry what the rover makes | 1,917, 1,816, 1,911 | 3.83 | 310 |

Both rows also have [fewer repeats](repeats-and-storms.md), and in both, data was saved as soon as before.
The wrong guess was that these hops are waste. The rovers that make them are those with poor links, and in its first 36 hours a shortage looks like an ordinary sol.
Raw data cannot be made again, so neither rule is in. [The patch](raw-data-waits-for-a-lander.patch) has the second.

Results cross links six times each, which is 160 GB. A bar for copies that was four to ten times as high, with fewer spares, saved 22 GB.
Most crossings are a second copy, the way out of a team, and two landers. That was left as it is.
