# What can be had again makes way for a frame

**The problem.** With repeats [made a week ahead](submitting-ahead.md#a-weeks-lead-for-repeats), seed 9202 of a standing storm refused 176 frames, against 131 at 0.6.0. Two rules that held work back had gained almost nothing there.

**The trace.** Two rovers refuse them all, after five sols alone. The last refusal found this on their disks, in GB:

| | Rover-16 | Rover-20 |
| --- | --: | --: |
| Its own raw data | 31.7 | 38.6 |
| Second copies of its team's raw data, taken before it was alone | 30.9 | 24.2 |
| Results that it had made alone | 0.83 | 0.85 |
| Other results | 0.21 | 0.01 |

So unsaved results took the room of 20 frames. The rest of the rise is chance: with two other seeds for the runtimes alone, 0.6.0 refuses 129 and 153, and the week's lead 166 and 154.

**The rule.** A result that was never offered to a peer goes when nothing else makes room for a frame. No other node can have it, so promise 1 is not touched. Its task is claimed and run again, as after any loss of an unsaved result.

| Option | Verdict |
| --- | --- |
| Hold work back in a long cut | Kept, for results that a team mate would save. Alone it is too late, since nobody knows in the first two days that the cut will last |
| Delete any unsaved result | A peer may have stored it just before the link ended, and calls it saved |
| Remember the offers in memory | A rover that is off each night would forget them |
| **Store which packs were closed out of reach, and not offered since** | Chosen. A node that is in touch writes nothing, and an offer waits for the record |

A restored disk may list a pack that has since been offered, as a second model pointed out. So the offer is noted in `keys/sent`, which no restore reaches, and a start with a gap in that list keeps all its results.
Only a snapshot that includes the keys undoes that. It is a loss, which could have taken the pack too.

**Cache, too.** A rover's cached copy took a token as soon as one keeper was overdue, whatever the room, and could then not be deleted. It now takes one only outside the reserve, or once it could not be deleted anyway.
The present keeper still looks for a node with room.

Each cell has the frames refused and the tasks on time, in one simulated run with a clean audit. The later build also has other changes of the same day, such as third copies on landers.

| Standing storm | Before | With both rules |
| --- | --- | --- |
| 9202, 20 rovers | 176, 13,751 | 107, 13,829 |
| 9321, 10 rovers of 36 GB | 210, 1,252 | 198, 1,271 |
| 9322 | 77, 1,129 | 71, 1,128 |
| 9323 | 94, 1,251 | 80, 1,247 |
| 9324 | 304, 1,007 | 286, 1,009 |

In seed 9202, duplicates rose from 4.1% to 6.7% of the slot time. The two rules were not measured apart.

**On real nodes.** A tester that is a model filled a cut-off rover of 100 MB that had twelve chained results, some of which a client had read as provisional. It took 48 frames, also after a kill or a restore,
and all twelve were then accepted with the right bytes. If they had been offered, it kept them over a restore, and took 39. It found two faults, which any loss of an unsaved result could cause:

- A task that was cancelled, or had no attempts left, read `local` for ever. Only a claim gives up on a lost result, and nobody claimed a task that would not run. Its maker now does.
- `why` on the rover said that the result was there.

**What is left.** Saved results, and second copies of raw data, can be deleted only under promises 1 and 2. So a rover that is left alone for five sols with its team's copies still refuses frames that it could have kept without them.
