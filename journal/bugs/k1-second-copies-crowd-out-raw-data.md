# Second copies crowd out new raw data (K1)

Seen in [simulated thirty-sol runs](../runs/fifty-machines.md#thirty-sols-with-a-lander-lost). **It is lessened, and still open.** All figures here are simulated, one run each.

[A team's runway](../decisions/a-teams-runway.md) has since replaced the rule of a crowded rover, and has later figures.

**A small case.** Two rovers of 1 GB meet no lander, and each takes 800 MB. Apart they take it all. Linked, they save each other's data, and later refuse new data. That takes under a second to simulate:
`keeping::known_issues::a_team_takes_all_the_raw_data_that_one_copy_would_fit`, with `rovers_that_meet_nobody_take_all_that_their_disks_hold` as its control.

**Why no rule ends it.** Promise 2 forbids deleting a second copy until a third node has the data. Take any node that makes one, and let the cut last until one copy of everything would just fill the disks. It then refuses
data that one copy would have fitted. At the time of the copy, it could not tell that cut from a short one. So only a team that never saves anything refuses nothing, and a cut-off pair is promised that it can save.

**The cause that could be removed.** A full team already stops making second copies, since its rovers take no guests. But its links out carried unsaved data first. So the old packs, with both copies in the team, never left.

**Fix.** A rover that its backlog has nearly filled sends raw data by the room that it frees. Packs with both copies in the team go first, then unsaved ones, then those that have a keeper on the way out.
A backlog that keeps growing thus comes to have one copy, and is listed as unsaved. No rule of deletion changes, and repairs and raw data of priority 8 or 9 keep their places.

**Test.** `draining::a_team_that_is_short_of_links_gives_the_room_of_second_copies_to_new_data`. Its two rovers refused data from the 160th round. They now do from the 249th, when one copy about fills their disks.

## What it gains and costs

Each case is 15 rovers cut out of the thirty-sol scenarios, with their contacts, the landers and the archives. With a loss, they are rovers 1 to 15 of seed 41, and `lander-2` is destroyed at sol 0.3. With none, they are rovers 11 to 25
of seed 42. The cases without plans have 100 items of 88 MB a rover a sol, and take under a minute.

| Case | Items | Refused | Unsaved at the end | Hours to save: median, p95, p99 | Tasks on time |
| --- | --: | --: | --: | --- | --: |
| A loss, no plans, 24 sols | 36,000 | 1,840 | 1,011 | 0.28, 73, 104 | |
| With the fix | | 871 | 3,402 | 0.26, 186, 209 | |
| A loss, with plans, 16 sols | 480,013 | 22,097 | 15,371 | 0.24, 58, 139 | 722,955 |
| With the fix | | 15,559 | 39,058 | 0.22, 21, 151 | 732,863 |
| No loss, no plans, 24 sols, either way | 36,000 | 0 | 0 | 0.16, 10, 21 | |
| No loss, with plans, 12 sols, either way | 360,013 | 0 | 1,143 | 0.14, 7, 18 | 561,864 |

The times leave out what was still unsaved at the end. Every audit was clean. The runs with the fix also had [the retry after a full moment](second-copy-waits-after-a-full-moment.md).

So such a team has about three times as much data with one copy, some of it for eight sols. That data is lost only if its rover is, and refused data is lost for certain. The rule acts on any rover that is nearly full of backlog,
whether or not a lander was lost.

**The two thirty-sol runs at full size**, at 119945a, took 81 and 94 minutes on a shared machine.

| Seed | Refused before, of 3.54 million | Refused now | Saved at the end | On time, of the ceiling | Audit |
| --- | --: | --: | --: | --: | --- |
| 41 | 136,766 | 94,174 | 90.5% | 95.3% | One late [agreement](k6-agreeing-in-60-seconds.md) |
| 42 | 214,704 | 155,511 | 87.9% | 54.8% | Clean |

Seed 42 leaves out 2.15 million tasks that were on time at the lost home. Why the cases with plans gain less than those without was not traced.

## Parts of packs that were sent in vain

A trace of the first case showed that its team had next to no second copies left at the end, and that only 85% of its links out carried new packs. Most of the rest was the part of a pack with which each contact ends.
The next link out took that pack from the start, since every link had the same order.

**Fix.** A node remembers which packs were on their way when a contact ended. In a backlog they go first to that neighbour, and last to any other, unless that neighbour is overdue. Priorities and places in a contact are as before.

**Test.** `draining::a_backlog_loses_no_part_of_a_pack_to_the_end_of_a_contact` refused 31 of 180 items without it.

The cases were cut out anew, with `lander-2` destroyed as above, so they differ a little from the first table. Every audit was clean.

| Case | Refused | Unsaved at the end | Hours to save: median, p95, p99 | Tasks on time |
| --- | --: | --: | --- | --: |
| No plans, items of 88 MB | 845 | 3,300 | 0.26, 181, 217 | |
| With the fix | 324 | 2,943 | 0.26, 147, 234 | |
| No plans, 99,000 items of 32 MB | 1,379 | 8,234 | 0.25, 154, 178 | |
| With the fix | 860 | 7,587 | 0.24, 142, 197 | |
| With plans, 16 sols | 14,766 | 35,354 | 0.23, 22, 182 | 718,552 |
| With the fix | 12,374 | 35,560 | 0.22, 22, 174 | 720,852 |

One sol of `reference` with seed 41 had 189,982 tasks on time before, and 190,090 after. The runs of thirty sols were not repeated.

With plans, a team still holds about 60 GB of packs with both copies when its refusals begin, and results take about a sixth of its links out. These were tried on top of the fix, and lost:

| Rule | Refused, in the three cases |
| --- | --- |
| The order of a crowded rover, from half the disk | 274, 1,251, 13,918 |
| A full rover looks at 4,096 packs of its backlog in a contact, and not 256 | 464, 1,135, 12,074 |

## What lost

These were tried on the first case.

| Rule | Refused | Why |
| --- | --: | --- |
| Make no second copy between rovers that are both half full of backlog | 1,667 | The old second copies stay |
| Send unsaved packs after all saved ones | 1,591 | The backlog has one copy, but less of it leaves. Probably both keepers send each pack out |
| The order that was chosen, from half the disk | 884 | No better than from nearly full, and it would touch more ordinary sols |
| That order and the first rule together | 864 | The first rule adds next to nothing |
