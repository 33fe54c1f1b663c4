# What the small cases hid

This goes on from [a backlog flows to room](../decisions/a-backlog-flows-to-room.md), and uses its cases. With those rules, the full run of seed 41 refused 18,173 items (0.51%), with 93.0% on time and a clean audit.
Seed 42 never ended. The aim is under 10,626 in each. All figures are simulated, one run each, but for the section on real nodes. **They are from cases that were tuned on.**

With the rules of this page, the full run of seed 41 refused 8,109 items (0.23%), with a clean audit. On time fell to 90.9% of the ceiling, and 92.3% of raw data was saved by the end.
**Seed 42 misses the aim.** At 2093cfa0 it refused 19,993 items (0.56%), with a clean audit. It had 82.9% of the ceiling on time, and 89.8% of raw data saved by the end.
The run takes two hours on three cores and 19 GB, and its refusals were not traced.

## The gap

Team 7 refused 54 GB in the full run, and 23 GB in case A. That case has items twenty times as large, and starts at the lander's loss. Two new cuts of the same teams each undo one of those.

- **F** has items of full size, from sol 11 to 26. It refused while 23 GB of double copies were on the team's disks, and most of what left was single copies.
  A contact weighs all unsaved packs, and one lot of the backlog. That lot was drawn from all packs, so it was nearly all unsaved ones again, and the next came only when the queue ran out. Large items make fewer packs, which hid this.
- **G** has items five times as large, from sol 0 to 24, and the archives. The team has poor links in sols 6 to 8, and is still behind when its lander dies.
  Those days dilute the rate of growth, so its double copies peak at 187 GB, against 125 GB in F.

## What each change gains

*Room* is what team 7 would have at the end of sol 23 if it kept one copy of everything. C is the worst case of seed 42, in items of 82 MB. Each row adds to the one above.

| Rule | F refused | Room in G, GB | C refused | C on time |
| --- | --: | --: | --: | --: |
| Before | 1,240 | | 404 | 73.8% |
| After a lander's loss, a day of growth gives a runway | 707 | | 412 | 73.4% |
| A lot of the backlog skips the packs that were weighed already | 251 | 49 | | |
| The count restarts at the loss. Far better contacts ahead double a rover's room | | | 179 | 74.0% |
| They triple it, and work is put off from 14 days of runway, not ten (chosen) | | 64 | 43 | 71.5% |

The middle rows also had trial rules that were then dropped, among them the first two below.
Case A gains little: it refuses 261 with 82.7% on time, where it refused 285 with 85.6%.
Ten days would do for seed 42. For seed 41, the room in G and the contacts that follow suggest 34 to 39 GB of refusals before the last two rows, which is too near the aim of 43 GB.

In seed 9101, `reference` stays at 99.9% on time and `thin` at 96.1%, and `lander-lost` goes from 99.2% to 99.3%. `--eviction-storm` refuses 879 items, where an older build refused 851.

## Wrong guesses

- **Comparing neighbours by their past waits for a lander** left more of C's links idle: 61 GB, against 51. The better team had just been cut off for two sols, and looked the worse. Only the forecast tells them apart, so a fleet without one does not gain.
- **Adding each rover's forecast bytes to its room** made teammates pass packs to each other, as their contacts differ up to twofold. The neighbour kept 100 GB of double copies and had no room to help. Hence a step at three times.
- **A runway after twelve hours** sees each day's work as a shortage. With work put off from 20 days too, the first six sols of F fell from 94% to 84% on time, for 3 GB more than a day gives.
- **Using idle links from 1/64 of a disk**, and not 1/16, used 2 GB more of them at most.

## Work that is put off needlessly

The eight sols with no loss were said to lose 1.9 points to that. Most of it has another cause.

| | On time |
| --- | --: |
| As built | 97.4% |
| No work is put off above two days of runway | 97.9% |
| Nor does a runway change what links carry | 99.4% |

That team's backlog is 12 to 15 GB a rover, with a runway of about 14 sols. Team 7 has much the same two sols after its lander's loss, and is full ten sols later.
Only the loss tells them apart, and a shortage need not begin with one. So nothing was changed.

## On real nodes

Eight processes played 72 hours with a `silence` of 12. Four rovers of 20 GB made 30 GB each, their best lander was destroyed at hour 4, and good links came at hour 60.
One rover was killed for two hours in every six, and another was destroyed at hour 35. `nodes` showed a runway for all four, and `why` named it. Every audit was clean.

| Of 1,950 items | Refused | Never saved | On time | Payload, GB |
| --- | --: | --: | --: | --: |
| 0.4.0, simulated | 4.2% | 5.6% | 94.9% | 334 |
| Before this page, simulated | 0 | 5.5% | 100% | 303 |
| Now, simulated | 0 | 7.8% | 100% | 258 |
| Now, real | 0 | 8.1% | 100% | 261 |

With no rover destroyed, the simulation saves everything. So the earlier runway has a price: second copies stop sooner, and a rover that dies in a shortage takes more with it.

## What is left

With ten days in place of 14, case A refused 523. One rover with poor links had 43 GB of double copies and no room. Half of a double copy counts as room, so it looked the roomiest of its team.
Its teammates evidently left those packs to it, and sent single copies. Nothing in the chosen rules prevents that, though it did not happen in their runs.
With [this patch](a-fuller-keeper-is-not-waited-for.patch), a pack is not left to a keeper that is behind and has less real room. With it, case A refused 319 at ten days.
At the chosen 14, A went from 261 to 234 and C from 43 to 57, which is no clear gain. So it was left out, and has no test.
