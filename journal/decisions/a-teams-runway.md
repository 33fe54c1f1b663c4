# A team's runway

[A backlog flows to room](a-backlog-flows-to-room.md) has since replaced several of these rules, and has later figures.

This goes on from [second copies crowd out raw data](../bugs/k1-second-copies-crowd-out-raw-data.md). The aim was that its two runs of thirty sols refuse under 0.3% of all items, where they refused 2.7% and 4.4%.
**That has not been shown, and the cases below suggest that it is missed.** The worst team of seed 41 alone still refuses 40 GB, and 0.3% of the fleet's data is 44 GB.
All figures are simulated, one run each, and every audit was clean.

## The cases

`tools/flow_bound.py` gives 0 for both runs. With a twentieth of the items and tasks, each twenty times as large, release 0.4.0 refuses 2.3% and 4.2%, with 95.1% and 54.6% on time.
So that form shows the same thing, but still takes about an hour of processor time. Tuning used three teams cut out of it, around one that is short of links, with the contacts of the last 18 sols. Each takes two to three minutes.

| Case | Items of 82 MB | Flow bound | Refused before | Refused now | On time before, of the ceiling | On time now |
| --- | --: | --: | --: | --: | --: | --: |
| Seed 41, rovers 31 to 45 | 27,013 | 0 | 1,304 | 489 | 92.7% | 79.6% |
| Seed 42, rovers 11 to 25 | 25,304 | 0 | 1,125 | 313 | 90.3% | 81.5% |
| Seed 43, rovers 31 to 45, not tuned to | 27,013 | 188 | 1,519 | 1,026 | 90.5% | 76.8% |

The tasks are those of all three teams, so the short one loses up to two fifths of its own. These figures are from before two last changes, to what counts as a pack leaving and to a lander's first two hours.

| Ordinary cases, 15 rovers | On time before | Now | Refused before | Now |
| --- | --: | --: | --: | --: |
| `reference`, seed 301 | 99.6% | 99.7% | 0 | 0 |
| `thin`, seed 301 | 95.7% | 95.6% | 0 | 0 |
| `--eviction-storm`, seed 301 | 58.5% | 58.3% | 892 | 853 |
| Eight sols with no loss, seed 41, rovers 46 to 60 | 99.4% | **97.6%** | 0 | 0 |

In the last, a team at the edge of the cut lacks its links to one neighbour. Its backlog stood for over three sols, and its runway fell to seven. It would have recovered by itself, and nothing could tell it so.

## What each change gains

A trace of every pack that left the team showed that its links were 95% busy. The loss was in what they carried. Each row adds to the one above, in the first case, by trial switches.

| Rule | Refused | On time |
| --- | --: | --: |
| Before | 1,304 | 92.7% |
| Links out go by room: both copies first, spare copies of results last | 908 | 91.8% |
| The same from a runway of 20 sols, with no inputs fetched within the team | 839 | 91.7% |
| Under ten sols, tasks below priority 9 are left to others | 598 | 79.4% |
| Teammates level their room | 491 | 77.2% |

The rule of a crowded rover already meant to send both copies first. But inputs of shared work and every copy of a result went ahead, and it took a teammate that was a little nearer to a lander for a way out.
So 115 GB of double copies were still there while data was refused. `is_crowded`, `goes_by_room` and their threshold are gone.

## Wrong guesses, and what lost

- **Making no second copies early**, as the design had it, refused more: 1,080 against 908. Double copies cost nothing if they leave first, and either keeper's links can carry them. So a team saves as before.
- **Sending results after raw data** gains little. One that stays takes as much room as it would have taken of the link, or twice that. Only a result that is not made in the team saves anything.
- **Sparing priority 8** spared nearly everything, and gained nothing: 797 to 894. The meshes take the priority of the hazard maps that read them.
- **Running the spectral tasks, whose results are small**, kept 3 points on time for about 20 items. A lane does not know the size of its results, so that was not built. It is the next thing to try.
- **Levelling without a limit** made double copies as fast as they left, and the second case refused 405. It now stops at a sixteenth of the carrier's disk.
- **Leaving a double copy to the keeper that did not make it** refused 619 against 548.
- **No runway once the backlog is released**, lest a release wait for a task that is put off, refused 826. It was needless: by promise 2, no release frees a rover's raw data before that has left.
  Full landers can wait in that way, so there is no runway while nothing leaves.
- **Telling that something leaves by a fall in the backlog** passed every simulated test. On real nodes with a steady link that was too slow, the backlog never fell and no runway showed. It now looks for a pack that has gone.

## The full run

One simulated run of seed 41, thirty sols at full size, on about 5aaab19, which is before the tester's two fixes. It took 168 CPU minutes. Seed 42 was stopped after an hour with no result.

| | Refused | Saved at the end | On time, of the ceiling | Audit |
| --- | --: | --: | --: | --- |
| 119945a | 94,174 (2.7%) | 90.5% | 95.3% | One late agreement |
| With the runway | 31,802 (0.9%) | 92.4% | 90.8% | Clean |

That misses the aim of 0.3%. The two builds differ in much else. Four tasks failed, which was not traced.

## What is left

In the first case the bound has about 27 GB to spare. Before there is a runway, results take 16 GB of the links, and the first sol's contacts are under-used.
About 20 GB go to the ends of contacts, and 12 GB to raw data that crosses twice or as cache. Packs of 33 MB refused the same 40 GB as those of 82 MB.

A restart forgets the runway, so a rover that is switched off every night has only the rule for a nearly full disk. The outlook does not know that work is put off.
A task below priority 9 waits if several nodes may run it and all of them are short. The rate takes all growth to be from the last ten days, so an older backlog of over half the disk is always short.
A cut of 40 hours that drains slowly still makes a rover short for up to a day.

## Two cases that a tester found

A task that only one rover may run waited for as long as that rover was short, with nobody to leave it to. Such a task now runs, as does a verified one with only two hosts. It has a lane of its own.
Sparing all that no lander may run was not tried: it would end the rule wherever landers have no slots.

A rover that took one burst of 750 MB on 1 GB was short three days later, though its backlog had only fallen since. The count now begins again after a day under the peak, if that peak came in the first 72 hours.

| Refused, and on time | Seed 41 | Seed 42 | Seed 43 |
| --- | --- | --- | --- |
| Before | 470, 79.7% | 331, 81.1% | 1,033, 76.7% |
| After a day under any peak | 597, 81.9% | 359, 85.0% | 992, 77.0% |
| Only under an early peak, as built | 529, 81.2% | 331, 81.1% | 1,012, 76.2% |

So it costs 38 items in all, in one run of each. The case with no loss stays at 97.5%.
