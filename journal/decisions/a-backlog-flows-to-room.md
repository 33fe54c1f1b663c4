# A backlog flows to room

[What the small cases hid](../bugs/what-the-small-cases-hid.md) has the full run of these rules, and later ones.

This goes on from [a team's runway](a-teams-runway.md), whose full run of seed 41 refused 0.9% of all items. The aim is under 0.3% in seeds 41 and 42, which is 43 GB in each.
All figures are simulated, one run each, and every audit was clean. **They are from cut-down cases that the rules were tuned on. The full runs had not ended.**

## The cases

Each has three or four whole teams and the landers, the contacts of the last 18 sols, and items of 82 MB. So 0.3% of a full run is 530 items. Teams count from 0, and `tools/flow_bound.py` gives 0 for every case.
In the full run, team 7 refused 61 GB and team 10 refused 63 GB. Cut down, they refused 45 and 44 GB, so the cases understate. Team 1, which refused 7 GB, is in none, and neither is team 9 of seed 42.

| Case | Seed, and teams | Refused before | Now | On time before, of the ceiling | Now | Measured at step |
| --- | --- | --: | --: | --: | --: | --: |
| A | 41: 6, 7, 8 | 552 | 285 | 81.2% | 85.6% | 6 |
| B | 41: 9, 10, 11, 0 | 536 | 30 | 85.2% | 86.9% | 3 |
| C | 42: 5, 6, 7, 8 | 1,624 | 404 | 71.4% | 73.8% | 7 |
| D | 42: 10, 11, 0, 1 | 1,016 | 37 | 76.5% | 80.7% | 4 |
| E | 42: 2, 3, 4 | about 330 | 0 | about 81% | 92.0% | 6 |
| `reference` | 301 | 0 | 0 | 99.7% | 99.7% | 5 |
| `thin` | 301 | 0 | 0 | 95.6% | 95.6% | 4 |
| `--eviction-storm` | 301 | 853 | 851 | 58.3% | 58.4% | 5 |
| Eight sols with no loss | 41 | 0 | 0 | 97.5% | 97.5% | 4 |

From E down, the figures before are the earlier page's. The last case still loses 1.9 points to work that is put off needlessly.
The price is data that waits with one copy: in C, the time to save went from 3.9 to 5.7 sols at p95.

## Where the links and disks went

The earlier rules were tuned on teams between two healthy neighbours. Most refusals were in teams whose neighbour was behind too, and so counted as no way out.
In B, team 10 had links out for 646 GB. They carried 421 GB of its raw data, 80 GB that had crossed before or was another team's, and 39 GB of results. Its neighbour had 90 GB free while it refused.

## What each step gains

Each row adds to the one above. There was no time to try the parts of a row apart.

| Step | Rule | A | B | C |
| --- | --- | --: | --: | --: |
| 0 | Before | 552 | 536 | 1,624 |
| 1 | A rover with more room is a way out. Begun packs go first. Tasks with slight results run | 535 | 227 | |
| 2 | The neediest keeper's packs go first. Idle links are used early. No second copies under ten days of runway | 509 | 117 | |
| 3 | A day of draining pauses the count, and does not reset it. No unsaved inputs go with shared work | 442 | 30 | |
| 4 | No second copies under 20 days | 339 | | 527 |
| 5 | Idle links are not used in a cut | 323 | | |
| 6 | A neighbour makes a third copy at once, to free a short rover | 285 | | 425 |
| 7 | An unsaved pack goes to a rover that is behind only for twice the margin of room | | | 404 |

Without the early use of idle links, step 3 refused 511 in A. Most of the gain on time came at step 1: 85.5% in A, against 81.0% in a variant that put slight tasks off.
`levels_room`, its limit on double copies, and the rule for a rover that is twice as near to a lander are gone.

## Wrong guesses

- **Stopping second copies at ten days** gained little. The runway then hovered at ten days, and saving began again, so A refused with 75 GB of double copies on its disks.
- **The ends of contacts** are no large loss. Busy contacts deliver 97% of their volume.
- **The four failed tasks** of the full run were not tasks in the state `failed`. That word is the audit's cause of lateness for any run that ended without a result.
  All four were due just after `lander-2` was destroyed, it had four slots, and they were of a team beside it. So they were most likely killed with it. That was not replayed.

## Two landers lost

Without plans and with items of 41 MB, `two-landers-lost` ends with 6.6% of its raw data on one disk. No rover then has room outside its reserve, and the last lander can hold only one copy of each pack.
It has 1,086 GB, and a flow over its contacts could bring it about 1,120 GB of the 1,970. Two copies would then need 2,820 GB on rovers, which have 2,670 GB beside their reserves.
Nothing was changed, since second copies in the reserves would be paid for with refused data in the next two sols.

## Restarts, and work that is put off

The trend of a backlog is now a record, written hourly while there is one. Work is put off for at most ten days past its deadline, which covers hosts that are all short, dead or out of reach.
`why` and the outlook go by the holder's published runway. The outlook expects none of such tasks on time if all their hosts are short, and otherwise half, with a range from none to all. That half is a guess.

## What is left

In C, team 6 leaves 27 GB of its links idle in sols 3 to 6, when team 7 is as full after a cut. Team 7 drains faster, and ends with 100 GB free. Comparing times to drain, and not room, is the next thing to try.
Results take about 20 GB of each short team's links. A rover sizes a peer up only when it has some pack that the peer does not keep.
