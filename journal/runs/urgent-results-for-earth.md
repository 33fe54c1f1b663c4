# Where urgent results for Earth lose their time

The target was 98% of the roofline in `gen --regime earth --sols 1`, on Mars and for the 12,000 hazard maps on Earth.
**On three fresh seeds Mars has 99.2%, and Earth 96.1%, which misses it.** Seeds 1 to 4 were used for tuning. Each figure is one run, and all audits were clean.

| Seed | Mars before | after | Earth before | after | Earth with perfect foresight, at most |
| --- | --- | --- | --- | --- | --- |
| 7 | 99.4% | 99.8% | 93.8% | 94.4% | 97.2% |
| 8 | 99.2% | 99.2% | 96.8% | 97.0% | 100% |
| 9 | 98.5% | 98.6% | 96.6% | 96.9% | 100% |
| 6, which was meant to be fresh, but was traced after its first run | 95.5% | 96.0% | 87.2% | 87.0% | 91.7% |

## The trace

A throwaway patch printed each copy of each map. At the end of the last overflight that really led to Earth in time, the maps that were not on time were here:

| Seed | Meshes not run | Map not run | On a rover | On a lander | On a relay | On Earth with no verdict | Of all those, with no path |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 707 | 112 | 951 | 1 | 0 | 0 | 633 |
| 2 | 426 | 40 | 605 | 589 | 0 | 0 | 785 |
| 3 | 2,304 | 193 | 392 | 109 | 0 | 0 | 680 |
| 4 | 1,284 | 97 | 116 | 0 | 0 | 0 | 1,172 |

So the downlink, saving and votes lost nothing. The plan came with the first overflight that could have it, after 3.8 to 6.8 hours, and half the nodes were at work within another hour.
In seed 3 that leaves 10.6 hours for meshes that take all slots nine. Yet for the last 1.4 of them, half the fleet ran work of priority 4.

## What each change gains

Points on Earth, for seeds 1, 2 and 3.

| Change | Gain | Kept |
| --- | --- | --- |
| Work is valued by its ways to both home and archive | 1.1 (with the next row), 2.5, 3.7 | Yes |
| A result takes any relay's pass, and goes before those that a relay has had | not run, -0.1, -0.1 | Yes: see below |
| Shared inputs do not spread to relays | not run, 3.8, not run | Yes |
| The surest way closes 90% early, and not 50% | with a margin of 15 minutes: 0.4, -0.1, 0.5 | Yes, without the margin |
| A rover with a queue drains its newest data first ([patch](drain-newest-first.patch)) | 0.0, 0.1, 0.5, the first and last with the third row | No |
| A pack's patience counts to the last pass | not run, not run, -0.3 | No |
| Moving such work costs 30% as much | 0.2 (with the third and fourth rows), not run, not run | No |

**Both ways.** The last pass used to lend the time by which a result had to leave *home*. A rover next to another lander's later pass then took its meshes for late.
So did one that could miss the pass and still meet the deadline at home: a test lost 45 of 60 results on Mars that way. Now the loan is the last departure from any node that runs tasks,
and only sets horizons, claims and the order of inputs. The policy asks which delivery a deadline stands for, and takes the mean of the two chances.
Making Earth the lane's home would have stopped all claims, since heirs wait while the home is silent. A field in `Urgency` would have grown every status message.

**Shared inputs** ranked as timely, for the sake of readers "near" the orbiter. Twelve libraries and a map took most of a sol's spare overflights. In seed 2 they took the whole of the last one, from 426 maps
that the futures held to be just too late, and that were not.

**Any pass.** It gained nothing by itself, since the passes that decided these seeds were not the ones that it changes. In earlier ones, 400 to 500 maps stayed behind while raw data or repeats went.
Two tests lose results without it.

**Newest first** was a wrong guess. A team that is cut off by surprise has drained the frames whose meshes it has already sent, so its heirs lack the rest. The patch did not get them more, and lost 0.3 points on Mars in seed 1.

The kept changes need a relay, or a delivery to an archive. With them on and off, `reference` and `orbiter-only` gave identical reports.

## What is left

Teams that come back late, with all their frames unread, and teams that are cut off by surprise. In seed 7 one team returned 3.9 hours before the last overflight, over links of about 10 GB, and 604 of its 1,000 maps were late.

The roofline equals the ceiling on Earth in every seed tried, because it is loose there. It divides a frame's bytes among all its readers, lets a map use meshes that were made anywhere, and takes steps of 30 minutes.
The last column above is the same program on a changed workload: only meshes, each with its whole frame of 4.1 MB and a tenth of a map as its output, in steps of 10 minutes.
Seeds 1, 2 and 3 give 98.2%, 100% and 93.6%. So in three seeds of eight no scheduler can reach 98%. The tool was left as it is.

Against that bound the fresh seeds have 97.0% in the mean, and seeds 1, 2 and 3 about 93%, 98% and 89%. A better forecast is not the main lack: `--forecast exact` gained about 1.3 points in seed 1, and lost 0.2 in seed 7.
In seed 3 about an hour's output, 1,280 maps, is still between the meshes and the right lander when its pass ends.

## An archive's room

Raw data that only drained filled an archive. It keeps a twentieth free, so what failed was a pack of over a few percent of the disk.

| Option | Outcome |
| --- | --- |
| Hand tokens back to the landers | Argued only. It takes two new tokens and so round trips of hours, and the bytes cannot cross an uplink of 64 kbit/s if no lander has them cached |
| A fixed reserve, as a relay has | Argued only. Small landers would then refuse raw data beside an archive with room |
| **A quarter that only data in danger or a pressed sender may take** | Kept. An archive takes no tokens within it, so one fetch makes way for the next |

A sender is pressed once it is half full, since the way can close for weeks. A relay never is, as it is always full. The price is that an unsaved pack waits two hours for that quarter, if no other node is in reach.

At first a pressed sender could take the whole quarter. On real nodes, landers of 280 MB then put 184 MB on an archive of 200, and a fetch of 30 MB never came.
It now leaves an eighth of the disk. In simulation, a fetch of 40 MB reaches an archive of 400, which used to fill to 370. A fetch of over an eighth still fails.

The sender applies this, from the room that the archive last told less what is on its way. The archive could refuse instead (argued only), but it cannot tell relief from a repair,
and a courier holds back all packs of about a refused size. Several senders at once can still overshoot. So can data with one copy, which is what full landers end up with.

On six real nodes with folders, an archive of 40 MB took 28 of 60 MB. Four fetches of 4 MB and a delivery then came.

## Relays that do not run Corvid

On the CCSDS Mars traces, the median from plan to result against the earliest arrival, and the results within a day of a possible 410:

| Design | Median | Within a day |
| --- | --- | --- |
| A pair's fastest hop holds, with the longer delay of its two directions | 1.33 | 370 |
| Hops of different delays take turns | 1.22 | 380 |
| Also, packs in a slow post are sent again by a quicker pass | 1.24 | 396 |
| **Also, so is state** | 1.14 | 398 |

Two other seeds gave 1.14 and 408, on the same traces. Packs alone were not enough, since a result is not readable until the editions before it are merged.
Turns share the time while hops overlap, yet 317 GB came down in 30 days. That is over the true bound of 312, since folding gives each pair a relay's whole rate.
A delay for each direction would need fewer turns, but changes every reader of a contact.

Still open: folding takes a relay's queue to be full, so a plan that is submitted late in an uplink lands at the end of the overflight. One pack in the first seed was not overtaken, and that was not traced.
