# The record and an upgrade, on the code of 0.7.0

The tester is a model that wrote none of the code. It listed the promises of the brief and the manual, recorded what clients sent and got while real nodes failed
under load, and judged each record. It did that on 8917a2ab, and again with new seeds on the final code, ca5e3d19. Other work kept the load average of the 32 cores between 75 and 185.

**No run lost saved data, served bytes that no run had made, or accepted two results.** [One lost cancel](../bugs/cancel-lost-behind-revision.md) is open. Two other findings were fixed.

## Method

Fleets had 5 to 9 nodes, and ran shell, awk and Python scripts with default settings. There were two loads, each with its own judge:

- [The record](../../tests/record/README.md), which now also has upgrades, two losses at once, a bad rover and killed steps. `doctor.py` fails each of its 54 checks on a doctored record.
- An earlier tester's load, which is outside the repository. It cuts every link and reads the bytes from each node, and wipes the first node that says "accepted". Its judge caught 14 of 14 forgeries of a real record.

On the final code, 18 runs (seeds 11101 to 11120, less two for other tests) had **243,100 requests, 4,934 puts and 19,188 tasks**.
The faults were 97 kills and 69 stops of one or more nodes, 14 pauses, 189 changes of links, 17 wipes, 14 restores, 4 cases of rot, a destroyed node and 3 killed steps.
Runs added letters, sleep, full disks, teams, ageing, and a user who is not root. The first pass had 20 runs and 310,051 requests, two of them on a slightly earlier build.

## The promises, on the final code

| Promise | Cases | Breaches |
| --- | --- | --- |
| 1. Saved is on two nodes, and survives a loss | 102,310 listings and 5,504 reads that needed two copies. 114,032 that needed one, around a loss | 0 |
| 2. No rover deletes raw data without two acknowledgments | 103 checks of data that had left its rover | 0 |
| 3. One accepted result, and a mismatch is flagged | Every task. 90 mismatches. Nodes that had not synced refused 4,398 reads | 0 |
| 4. A group goes on, and no claim comes before a lease ends | 12 groups in a cut got new work. 230 leases were watched, and 93 claimed | 0 |
| 5. Agreement within 60 seconds | 124 contacts, and 9,238 tokens in the other load, where the slowest took 3 s | 0 |
| One run of a script is enough, and a killed step gives no result | 26 tasks whose runs cannot agree were accepted. 3 steps were killed | 0 |
| Data with a third copy survives two losses | Two folders of landers or archives were deleted 17 times, as soon as a node said that all had one. 3,797 datasets were read afterwards | 0 |
| A bad rover is named, and its results are flagged | In 4 runs, all 406 wrong results that were accepted ended flagged on every node. No sound node was blamed, and none of 11,303 right results was flagged unless it had a wrong twin | 0 |
| Orders, revisions, seals, pins, releases, gates and editions hold | 85 stories of orders, 1,115 latest results, 190 uses around a release, 233 gates and 552 editions | **1** |

A second model found that the check for false flags excused all that was built on the bad rover's kind. It was made strict, and two of those four runs came after that.

## The upgrade from 0.6.0

Five used fleets of be076b66 were upgraded node by node under load, with open plans, revisions, releases, bundles and running tasks. Each node was cut off around its turn, and some first starts were killed.
In four, **2,303 plans, 5,020 acceptances, 868 flags and withdrawals and 5,728 datasets** were the same on their node afterwards, and 118 of 118 files were still the same plan.
The fifth was filled through the Python client of 0.6.0, and had 2,656 comparisons and a clean `fsck`.

| What the manual of 0.6.0 allowed | Outcome |
| --- | --- |
| The commands of its guides | All run |
| Its Python client | 41 of 42 tests pass. The other objects to added fields |
| 2,964 entries of its API, metrics and options | None is gone or changed |
| 149 small programs | 124 end the same, and one more now works. 12 give other bytes, 9 fail, and 3 that hide their errors give empty results. The changelog has a step for each |

## Findings

| Finding | Outcome |
| --- | --- |
| The changelog had no step for a program that takes `{output}` for a plain name, as in `/tmp/$1`. One that hides its errors was accepted with empty bytes | The step was added |
| Data on a lander and an archive with only letters waited 14 to 17 hours for its third copy, beside two idle landers | Fixed by a416dabc. It now takes under 3 hours |
| A cancel is lost on a node that has a revision's tokens but not its file (seed 11101). 0.6.0 does the same | [Open](../bugs/cancel-lost-behind-revision.md), with a script |
| A bad rover's results that are not yet accepted in a cut can end `disputed`: 51 tasks with seed 11116, and 38 with 9018. `why` says to fix the program | [Known](../bugs/k9-split-votes.md). All were flagged, and the alarm stays |
| A rover with a steady fault in 30% of its tasks had 113 wrong results accepted unflagged (seed 9006) | Within [the limits of checks](../decisions/checks.md#limits): it had made too few. The manual now says how many it takes. At 100% it was found in all three runs |

## Alarms that were the checks' own

| Alarm | Seeds | Cause |
| --- | --- | --- |
| A script that prints the time was accepted | 9001, 9002 | One run is now enough. That rule was taken out of the other load's judge |
| A plan's count of withdrawn tasks rose in the upgrade | 9002 | The changelog says so. It is no longer compared |
| A listed result was not served | 9013 | A batch now gives an unconfirmed run only on request, and the record now asks |
| Four results left rovers during their upgrade | 9013 | A rover deletes what it only carried after four hours. The new check now leaves out just those |
| A name came into or left a node's `flags` | 9008, 11101 | The node came to have both sides, or only one. The task was flagged throughout |
| The time and node in a result's lineage changed | 11102 | The node had two equal runs, and named the other first after its start |
| A fetch never came | 11104 | It stands for a day, and its node was cut off for two |

## Not tested

`fsync`, since a kill keeps unsynced writes. Which acknowledgments a rover held when it deleted. Promise 5 on a slow link or with millions of tokens.
Fleets of over 9 nodes, separate machines, and two losses while data is still arriving. No seed is fit for CI, since a run ends after some calm real seconds.
