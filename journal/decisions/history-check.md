# Checking the promises from outside

The audit reads each node's own log of what it stored and announced, and its scenarios were written
by those who wrote the node. A wrong assumption could sit in both. So the
[history check](../../crates/history/README.md) was written from the manual alone, and sees only the API.

## Decisions

| question | choice | why |
| --- | --- | --- |
| Which programs? | Three shell lines | The checker works out every right answer with none of the product's code. A die with four faces gives mismatches, and still has few enough outputs to list |
| How to compare tokens? | The task and dataset listings, with `revision` and each pack's `tokens` | `GET /v1/tokens` is in the core's own encoding. The API gained those two for this; see below |
| How to count copies without a snapshot? | A node may have an item from the poll before one that lists it until the poll after | A copy that moves between two polls is then never counted as lost. A breach shorter than a poll is missed |
| How large a record? | Each poll holds only what changed | Landers list some 5,000 datasets each second |
| How to load 1,000 nodes? | Basins on a grid, and two busy rovers in each | Spread evenly, each rover would get five puts and never evict. As it is, `raw` had 6,581 cases in its first run |
| How to add load without changing what a seed does? | A second loop with its own random numbers, and items of 200 bytes | A failing seed keeps its calls. The additions do make rovers fill with records sooner |
| When to retire a node? | After the last reads, as a second history | A retirement moves tokens and copies, so an earlier one could mend what the faults had broken, and hide it |

## Three checks that were loosened, and made strict again

Each had been relaxed after it failed. Each now has a doctored record that only the strict form catches.

| check | how it had been loosened | now |
| --- | --- | --- |
| `agreement` | It objected only if both nodes kept different answers for 60 s, so it missed a node that lagged behind a token that kept changing | Each answer must be as new as the neighbour's of 60 s earlier. The doctored lag of 80 s fails, and one of 50 s passes |
| `survives` | It left out what was first saved during the last reads | The last reads repeat until a pass finds nothing new, and nothing is left out |
| `finishes` | The client fetched a result again if it was gone just after its announcement | The first read must find it, unless the node stopped in between |

The first `agreement` had raised 76 alarms in 3 minutes. Those looked into came from a wipe or rot, which
changes keepers and changes them back between two polls. The cause was that two listings had no order: a client could not tell a
node that is behind from one that is ahead. An order inferred from the changes seen would fail on the same
change and change back, so it was not built. The API now states the order, and lists each pack of an item, which had been
one row and had probably caused three more false alarms. The old comparison is kept beside the new, as it does
not trust that order.

The loosening of `finishes` had hidden a real fault. In a run of release 0.1.0, a full rover that came back
from a cut announced 27 results, and had evicted each when the client asked, at most 40 ms later. A node now
holds a result for 10 minutes after its event.

## Where the check itself was wrong

- A doctored record showed that `verify` missed an acceptance that only the feed announced.
- Releases raised 36 alarms of `saved` and `raw` in their first three minutes, and later one of `group`.
  In those looked into, a lander had taken a copy and deleted it between two polls. So any node in reach counts as having had a released item.
- That rule at first took a node with rot for one that is out of reach, which raised one alarm of `raw`.

Long runs, with rovers full of records, showed five more. The first two were closed with evidence, and the others
by allowing just what the design does. Each has doctored records on both sides of the new line, but the second, which changed only the clients.

| alarm | cause | now |
| --- | --- | --- |
| `saved`, for an item released 2 s after its put | Only polls counted as evidence. The maker had acknowledged the put and listed it in `where`, between two polls | Those answers count. In exchange each node is asked just before a release, so the excuse for released items starts later |
| `saved`, with polls 6 s apart across a crash | Probably a full rover took the second copy, passed it on and deleted it. It listed the next pack of the same maker, but the record cannot prove it | A rover is asked as soon as it is named as a keeper. Trusting the copy token was set aside, since a false one is what the check is for. No run has had this alarm since |
| `finishes`: announced, and then gone | An acknowledged put took the room, as the manual allows | Looser: allowed for such a put, with no cache left, if a fetch brings the result back. The first form looked for the put only from the feed's call on, and missed one that came between the event and the call |
| `flagged`: two results and no flag | They were built on the two sides of a flagged input, so they are no duplicates | Looser: a flag on that input will do |
| `pinned` | Records must fit too | Looser: allowed on a disk that the node calls 90% used, with no other copy to delete. Stricter: the excuse of a put or result needs all cache gone. The guess that `nodes` counts records was wrong: it gave 17% for a full rover, so the new excuse seldom applies |

## What it found

- One plan file without `witnesses`, handed to two nodes before either hears of the other, became two
  plans. Each accepted its own result, so a task's name had two final hashes. It needs no fault.
- A rover that had evicted a task's input, or never had it, kept the token and never fetched the
  input. Nodes that had the input did not claim it, though the lease had ended an hour before.
- Tokens of a plan with `near` a destroyed rover were still unclaimed an hour after their lease, on
  an idle fleet.
- A run that was finished but not yet saved when its node was wiped or rolled back was never made again.
- A node that has heard of a plan does not become a submitting node when the plan is submitted there,
  so its feed stays silent. Under this load it takes a race, so one full run passed.
- A released pack's token numbers fell to 0 in listings, which looked like lost knowledge. The API now
  says that the pack is released.
- A full rover that was cut off dropped a pinned copy for new raw data. That is by design, but the manual
  promised otherwise. The manual was changed, and `pinned` excuses that case.
- In a fleet of basins, an input that is put far away does not call its task's token before the lease ends.
- A [full rover](full-nodes.md) kept tokens that it could not run, fetched and evicted results in circles, and
  filled with the records of releases.
- Records and fetched inputs pushed out pinned copies before others. Pins of 2 minutes had not shown it, and pins for good did.
  It took a second fix: a result evicted pins, and still did not fit.
- A full rover took other bytes under a name 230 ms after the first, which had drained by then. It took a race
  in a run of 25 minutes. The load now also tries that 400 mission seconds after a put.

## Runs of earlier builds

All had 12 nodes and seed 1. The power cuts and the 12 machines share one schedule of faults.

| build | run | violations |
| --- | --- | --- |
| default witnesses chosen by each node | loopback | `accepted` 61, `final` 40, `flagged` 84, `durable` 7, `cancel` 2, `finishes` 81 |
| the same | power cuts, one host | `accepted` 57, `final` 148, `flagged` 68, `durable` 2, `cancel` 1, `finishes` 132 |
| the same | 12 machines | `accepted` 47, `final` 47, `flagged` 50, `durable` 1, `finishes` 149, `stays-up` 1 |
| a standing panel of witnesses | loopback | `finishes` 5: the lost runs |
| a little later | power cuts, one host | none |

In the first three, all violations but those of `finishes` and `stays-up` concern a file that became
two plans. The 12-machine run is partial. A rover whose clock had been set back past the mission's
epoch never answered after its next start, so no loss counted as repaired, and from 193 s on `saved`
and `raw` asked for one copy. It was stopped before its last reads, so `survives` was not judged.

With the strict checks, up to version 0.2.0:

| run | violations |
| --- | --- |
| 12 nodes, loopback | `agreement` 1: the released pack. The alarms for releases are above |
| 12 nodes, power cuts on one host | none |
| 12 nodes, loopback, seed 2, 3 mission hours, so that landers stow packs | `pinned` 1, `raw` 1 and `group` 1, all above. `finishes` 46 on one rover, after another job starved the run: one call to its feed took 42 s. That run was not repeated |
| The same seed and length, at fb5956c | `finishes` 24, `group` 1 and `saved` 1. So starvation was probably a wrong guess for the row above. One stalled rover was restarted and asked: it had 33 kB of data, 4.5 MB of files, 20 tasks queued, and not their inputs. Three others had 7 MB of files. A node that cannot make room now gives its tokens up |
| 126 nodes, loopback, 60 s of load | none |
| 161 nodes on 9 machines, with a partition and a power cut | none |
| 1,000 nodes on one host, in 51 network namespaces | No verdict. It got about 5 cores, polls took over 20 s, and it was stopped |
| At fb5956c, seed 1: loopback; 12 machines; 1,000 nodes on 51 | none |

After 0.2.0, each judged by the check of its time. All but the first two have the rarer calls, and 12 nodes on loopback unless stated.

| node | seconds of load, and seed | violations |
| --- | --- | --- |
| Gives tokens up | 1,080, 2 | `finishes` 5: announced, and gone for a put |
| And stops fetching in circles | 1,080, 2 | `flagged` 2: the flagged input |
| 0.2.0 | 420, 1; 420, 3 | none |
| With both of those fixes | 600, 4; 600, 5; 12 machines with power cuts | none |
| The same | 1,080, 2 | `saved` 1: the polls 6 s apart. `pinned` 1 |
| The same | 1,500, 6 | `names` 1, `pinned` 30, and `finishes` 120: 73 gone for a put, and 47 that never reached a rover full of records |
| And seals that wait, and clashes flagged everywhere | 420, 7; 420, 8; 12 machines with power cuts; 140 nodes for 300, 9 | none |
| The same | 1,080, 2 | `pinned` 42 |
| And pins evicted last | 1,080, 6 | `pinned` 15. One rover fetched its pins three at a time and dropped them, for a minute, while it kept 239 other copies |
| And drained names refused | 240, 10; 240, 11 | none |
| And smaller releases: 4f01277 | 420, 1; 1,080, 2; 1,080, 12; 12 machines with power cuts | none |
| The same | 1,500, 6 | `pinned` 2. A rover dropped 11 pinned copies for 2 s, while it kept 428 others |

After the last of those fixes, at 116ca2b. Seeds 2 and 6 are those that had failed. After the power cuts, `corvid fsck`
verified all 11 stores that were left.

| run | machines | faults | calls | violations |
| --- | --- | --- | --: | --- |
| `run` | 1 of 8 cores | 19 kills, 15 pauses, 15 cuts, 9 clock jumps, 7 losses of a disk, 1 node destroyed | 55,907 | none |
| `run --seconds 1080 --seed 2` | the same | 69 kills, 34 pauses, 48 cuts, 25 clock jumps, 22 losses, 1 node destroyed | 272,212 | none |
| `run --seconds 1080 --seed 6` | the same | 64 kills, 55 pauses, 51 cuts, 27 clock jumps, 23 losses, 1 node destroyed | 245,093 | none |
| `run --seconds 1500 --seed 6` | the same | 85 kills, 46 pauses, 66 cuts, 33 clock jumps, 30 losses, 1 node destroyed | 365,005 | none |
| `drive --seconds 460`, 12 nodes | 12 of one core | 11 power cuts that drop unsynced writes (4 of all machines), 3 partitions, 2 full disks, 2 clock steps of 6 hours, 1 pause, 1 wipe, 1 machine destroyed | 58,002 | none |

| cases | `run` | 1,500 s | 12 machines |
| --- | --: | --: | --: |
| `saved` | 7,730 | 24,624 | 8,192 |
| `survives` | 5,672 | 18,246 | 6,014 |
| `raw` | 3,057 | 17,549 | 3,530 |
| `accepted` | 1,628 | 5,192 | 1,721 |
| `final` | 18,898 | 61,692 | 19,691 |
| `flagged` | 1,294 | 4,118 | 1,411 |
| `verify` | 139 | 432 | 152 |
| `answers` | 32,718 | 181,604 | 33,165 |
| `group` | 1,023 | 1,059 | 947 |
| `lease` | 422 | 4,497 | 316 |
| `agreement` | 1,752,390 | 22,745,915 | 1,437,649 |
| `durable` | 1,463 | 4,510 | 1,529 |
| `names` | 427 | 1,336 | 477 |
| `clash` | 675 | 2,653 | 624 |
| `cancel` | 36 | 170 | 84 |
| `retry` | 80 | 271 | 77 |
| `amended` | 87 | 285 | 92 |
| `redo` | 43 | 136 | 46 |
| `withdrawn` | 1,345 | 14,628 | 1,261 |
| `pinned` | 116 | 764 | 147 |
| `sealed` | 1,470 | 4,363 | 1,642 |
| `catch-up` | 0 | 1,663 | 1,744 |
| `finishes` | 9,518 | 46,534 | 9,639 |
| `failed` | 88 | 293 | 99 |
| `stays-up` | 84 | 381 | 68 |
| `retired` | 5,713 | 18,387 | 6,064 |

[Past runs](../runs/past-runs-at-scale.md#the-history-check) has later figures.

## A known plan, submitted again

Commit c0880c0 failed `finishes` (13 of 2,284 and 5 of 2,394). A node that had heard of a plan before
it was submitted there did not become one of its homes, so its feed stayed empty; one that had not
heard did. Submitting now always makes the node a home, and the unchanged check passed on b78ab51.

## Refused, with a spare copy

`room` was written from a sentence of the manual: a node refuses new data only when it has no spare copy. Two of its first three
full runs, at 6ddf5b5, failed it. Each time a rover that was cut off alone had filled with raw data. It deleted small results
whenever that let a put in, and kept them when it did not.

| run | refused puts | larger than all that could be deleted | the others |
| --- | --: | --: | --- |
| 12 machines | 120 | 96 | 24, against 2,906 bytes of results and pins. All came after a plan was submitted there |
| 1,080 s, seed 2 | 59 | 57 | 2 of 200 bytes, against 342. Two plans had just been submitted there |

Trials with three landers and one cut-off rover, through the API, showed the rule:

- With 193,992 bytes free and 30,000 spare, a put of 250,000 is refused, and the spare copies stay.
- Small puts take every result, input and pin before one is refused.
- Data and `corvid_metadata_bytes` stop at 99.5% of `storage`, with 6 MB and with 12 MB.
- A plan can add 12 kB of records at once, after which a put of 200 bytes is refused.

So the node was right, and the sentence and the check were wrong. The check now allows such a refusal, which is looser. It does so
only on evidence: the client measures the disk after each refusal, and the put must be too large even without pins and inputs. A doctored put that
would fit to the byte still fails. Comparing the put with the spare copies alone was set aside. It would have passed both records, but also a
refusal of what free room and spare copies could hold together. Both workloads were [run again](#both-workloads-again) once that check had been reviewed.

The scripts for the 12 machines were rehearsed twice on one host, with 20 s of load, a kill, a full disk and a wipe. Neither had a violation.

The two failed runs. Their records still fail, since they have no sizes.

| run | node's commit | machines | faults | calls | violations |
| --- | --- | --- | --- | --: | --- |
| `run --seconds 1080 --seed 2` | 6ddf5b5 | 6 cores of a busy one | 63 kills, 47 pauses, 48 cuts, 35 clock jumps, 23 losses, 1 node destroyed | 212,660 | **`room` 59** |
| `drive --seconds 600`, 12 nodes | 6ddf5b5 | 12 of one core, and 3 cores for the clients | 11 power cuts that drop unsynced writes (4 of all machines), 3 partitions, 2 full disks, 2 clock steps of 6 hours, 1 pause, 1 wipe, 1 machine destroyed | 81,737 | **`room` 120** |

| cases at 6ddf5b5 | seed 2 | 12 machines |
| --- | --: | --: |
| `saved` | 18,783 | 11,001 |
| `survives` | 13,815 | 8,068 |
| `raw` | 11,543 | 4,785 |
| `accepted` | 3,935 | 2,312 |
| `final` | 46,655 | 26,784 |
| `flagged` | 3,103 | 1,861 |
| `verify` | 328 | 199 |
| `answers` | 107,967 | 45,303 |
| `labels` | 136,385 | 51,216 |
| `group` | 927 | 1,241 |
| `lease` | 4,153 | 89 |
| `agreement` | 13,971,428 | 2,501,696 |
| `durable` | 3,385 | 2,048 |
| `names` | 1,043 | 619 |
| `clash` | 2,112 | 958 |
| `cancel` | 128 | 121 |
| `retry` | 205 | 116 |
| `amended` | 214 | 125 |
| `redo` | 102 | 62 |
| `withdrawn` | 7,442 | 2,270 |
| `pinned` | 519 | 204 |
| `room` | 59 | 120 |
| `sealed` | 3,343 | 2,193 |
| `catch-up` | 1,568 | 2,374 |
| `finishes` | 30,157 | 16,018 |
| `readable` | 57,597 | 12,283 |
| `failed` | 219 | 126 |
| `stays-up` | 257 | 67 |
| `retired` | 13,974 | 8,126 |

### Review of the new `room`

cafcd84 was reviewed against the node's code, which the check was written without.

**The old check was wrong.** It followed the manual of its day, but the node has evicted nothing in vain since 116ca2b, on purpose.
`make_room` in `crates/core/src/node/room.rs` refuses a put only if it would not fit after every spare copy had gone, pins and inputs included.
The exceptions are in the manual: a copy that a running task reads, a result in the step that announces it, and cache that is still
arriving. A copy is not spare once a keeper has been unheard of for the fleet's `silence`. The 99.5% is `GROWTH_SHARE` in that file, which leaves a 200th of `storage`
for the database to grow in. The manual lacked it, and now states it.

**The new check still catches a node that should have evicted.**

| trial | result |
| --- | --- |
| A node changed to refuse any put that needs an eviction, in `run --nodes 6 --seconds 60` | `room` failed all 59 refusals |
| Five changes to the excuse: `>=` for `>`, any node's sizes, any put's sizes, and half or twice the margin | The doctored records catch each. The one for another put's sizes was added in this review |
| Seed 41's record, with each of its 93 refused puts shrunk to fit to the byte | `room` failed only 7: those beside a spare copy |

**It is not as strict as it could be.**

- The last trial shows a gap that the old check had too. The sizes only ever excuse, so a rover that refuses a put despite free room, or keeps only
  pins and inputs, passes. To close it, the record must also show what is arriving, being read, or stored twice.
- The excuse trusts the node's figure for its records, which were 1.9 to 3.2 MB of 6 MB. It would hide a node that overstates or bloats them.
- The sizes are measured after the refusal, so data that comes in between can excuse it.

Of these, only the trust in the node's figure bears on the three runs with sizes. By those sizes, none of their 306 refused puts could have fitted, with or without a spare copy beside it.
Each was measured within 0.1 s. Two had another put in between, and would not have fitted without it either.

**It is still too strict in one case.** Neither `room` knows of `silence`, which is 90 real seconds in these runs, while the last cut lasts 210.
From then on the cut-off rover may delete nothing, yet the check counts its copies as spare. So a right node can still fail. That may also be what
happened to the 26 small puts above: all came over 90 s into the cut, the first on the machines by half a second. The records cannot tell that from a growth of records.

## Both workloads again

Each was run once at 803f80a, with the same load, and the same seed or schedule of faults. The figures are at the end of this section.
The clients of the 12 machines had 2 cores instead of 3. Seed 2 shared its cores with builds and the trials above, which ran at the lowest priority.

The 12 machines had no violation. The old `room` objects to 6 of their 123 refusals. Seed 2 passed `room`, but so does its record under the old
one, so it did not meet the earlier case again. It failed `saved` once:

```text
rover-7 called h220267-6200/checked-roll (298e14187fb5011c) saved at 1206.9 s, but at 1206.9 s only {} had it
```

| seconds | what happened | source |
| --: | --- | --- |
| 1078.4 | The task is submitted, and goes to a rover that was destroyed at 915 s | record |
| 1168.9 | Its lease ends | record |
| 1194.1 | Polls end. The check does not wait for this task, whose two runs need not match | record |
| 1200.0 | lander-1 claims it | nodes' event logs |
| 1200.05 to 1200.15 | Three landers and three rovers store the result. None drops it before the retirement | nodes' event logs |
| 1206.86 to 1207.20 | Those six give its bytes in the last reads, rover-7 first | record |
| 1208.8 to 1211.0 | All six list it, in polls that only `retired` judges | record |

So the node was right and the check is wrong. It takes a read as a claim that an item is saved, but not as a sign that the node has it, and no
poll of the main history followed. The check was not changed and the run was not repeated, so the record still fails. [The recorder was mended later](#a-poll-after-the-last-reads).

These two runs, and the two before them that passed:

| run | node's commit | machines | faults | calls | violations |
| --- | --- | --- | --- | --: | --- |
| `run` | 6ddf5b5 | 6 cores of a busy one | 15 kills, 13 pauses, 13 cuts, 7 clock jumps, 6 losses of a disk, 1 node destroyed | 59,294 | none |
| `run --seconds 1080 --seed 41` | 96850fd | 6 cores of a busy one | 52 kills, 43 pauses, 43 cuts, 21 clock jumps, 21 losses, 1 node destroyed | 223,706 | none |
| `run --seconds 1080 --seed 2` | 803f80a | the same | 58 kills, 43 pauses, 48 cuts, 33 clock jumps, 21 losses, 1 node destroyed | 192,175 | **`saved` 1**, a fault of the check |
| `drive --seconds 600`, 12 nodes | 803f80a | 12 of one core, and 2 cores for the clients | 11 power cuts that drop unsynced writes (4 of all machines), 3 partitions, 2 full disks, 2 clock steps of 6 hours, 1 pause, 1 wipe, 1 machine destroyed | 80,393 | none |

| cases | `run` | seed 41 | seed 2 | 12 machines |
| --- | --: | --: | --: | --: |
| `saved` | 7,751 | 18,268 | 17,924 | 10,976 |
| `survives` | 5,683 | 13,521 | 13,194 | 8,073 |
| `raw` | 3,302 | 10,770 | 9,819 | 4,809 |
| `accepted` | 1,640 | 3,842 | 3,803 | 2,319 |
| `final` | 18,982 | 45,455 | 44,991 | 26,869 |
| `flagged` | 1,312 | 3,022 | 2,942 | 1,853 |
| `verify` | 139 | 324 | 311 | 198 |
| `answers` | 34,144 | 119,906 | 101,929 | 45,312 |
| `labels` | 38,081 | 150,944 | 125,246 | 51,193 |
| `group` | 1,095 | 1,089 | 1,044 | 1,233 |
| `lease` | 364 | 2,013 | 2,180 | 107 |
| `agreement` | 1,583,018 | 11,729,454 | 11,716,996 | 2,509,961 |
| `durable` | 1,471 | 3,333 | 3,258 | 2,046 |
| `names` | 419 | 982 | 989 | 617 |
| `clash` | 683 | 1,781 | 1,960 | 942 |
| `cancel` | 37 | 114 | 102 | 120 |
| `retry` | 84 | 201 | 205 | 115 |
| `amended` | 89 | 213 | 217 | 125 |
| `redo` | 44 | 101 | 107 | 62 |
| `withdrawn` | 1,344 | 7,704 | 6,857 | 2,268 |
| `pinned` | 133 | 378 | 327 | 209 |
| `room` | 111 | 93 | 90 | 123 |
| `sealed` | 1,503 | 3,279 | 3,121 | 2,187 |
| `catch-up` | 0 | 1,340 | 602 | 1,915 |
| `finishes` | 9,423 | 23,591 | 25,608 | 16,749 |
| `readable` | 6,545 | 59,660 | 49,937 | 12,203 |
| `failed` | 91 | 224 | 216 | 126 |
| `stays-up` | 76 | 259 | 244 | 67 |
| `retired` | 5,733 | 13,635 | 13,312 | 8,130 |

The last three have 306 refusals for room, and by the measured sizes none could have fitted. The earlier `room` objects to 7, 0 and 6 of them.

## A poll after the last reads

Since 8e2bb1e every node is polled after each pass of the last reads that finds something, and the reads end with a pass that finds nothing.
No checker changed. A result that is made during the reads must be listed by two nodes and given by two, and doctored records with one
listing or none fail. Counting a read as a copy was set aside, since it would have loosened `saved` for the whole run.

The history now ends later: by 6 s, 22 s and 35 s in the three runs below. What must hold "in the end" has that much longer to come true.
The doctored records test the checker's side. The recorder's order was seen in those runs' records, and has no test of its own.

`run`, seed 2 and the 12 machines were then each run once at 8e2bb1e, whose node is that of a8215fa, with the same load and the same seed or
schedule. The figures are [below](#the-runs-at-8e2bb1e). The first two passed. Seed 2 made no result after its regular polls this time,
so it did not meet the earlier case again.

## Refused, once the keepers are silent

The 12 machines failed `room` 26 times, in the case that [the review](#review-of-the-new-room) had foreseen. The first:

```text
rover-8 refused h222224-r141/late (e984b240c0988c76) as full at 429.3 s, though it had a spare copy of h222224-1000/noise (0691b575dc1fb137)
```

| seconds | what the record shows of rover-8 |
| --: | --- |
| 338.8 | It is cut off, alone |
| to 414.0 | It evicts copies to take puts, until 20 are left that two others keep |
| 423.2 to 426.2 | It takes three puts of 200 bytes into free room |
| 428.8 | It has been alone for `silence`: 15 mission minutes, or 90 s |
| 429.3 | It would have 6,883 bytes without the 20 copies. They take 6,812, by the sizes of their puts and tasks, so 71 are free |
| 429.3 to 545.5 | It refuses 26 puts of 200 to 4,786 bytes, and deletes nothing |
| 553.8 | The cut ends |

No put between 414 and 429 s needed an eviction, so the record does not show just when evictions stopped. A trial through the API does. In each of two
fleets, a full rover with 90,000 spare bytes lost its three landers. One was given 1,500 bytes after 87 s, and evicted to take them. The other was given them
after 93 s, and refused: "only 896 can be freed". A trial before those showed nothing, as its first put, after 30 s, took all the spare copies.

So the node did what the manual says, and the check is wrong. The room that a node makes before a silence did not apply, since this fleet sets no `produces`.
The check was not changed and the run was not repeated, so the record fails. To mend it, `room` must not count a copy as spare once a fault may have hidden
one of its keepers for `silence`, and a doctored refusal just before that must still fail.

### The runs at 8e2bb1e

| run | node's commit | machines | faults | calls | violations |
| --- | --- | --- | --- | --: | --- |
| `run` | 8e2bb1e | 6 cores of a busy one | 21 kills, 13 pauses, 14 cuts, 9 clock jumps, 7 losses of a disk, 1 node destroyed | 57,865 | none |
| `run --seconds 1080 --seed 2` | 8e2bb1e | the same | 60 kills, 32 pauses, 46 cuts, 34 clock jumps, 21 losses, 1 node destroyed | 239,165 | none |
| `drive --seconds 600`, 12 nodes | 8e2bb1e | 12 of one core, and 2 cores for the clients | 11 power cuts that drop unsynced writes (4 of all machines), 3 partitions, 2 full disks, 2 clock steps of 6 hours, 1 pause, 1 wipe, 1 machine destroyed | 80,326 | **`room` 26**, where the check asks for more than the manual |

They have 225 other refusals for room, and by the measured sizes none could have fitted. `corvid fsck` verified the 11 stores that were left on the machines.

| cases | `run` | seed 2 | 12 machines |
| --- | --: | --: | --: |
| `saved` | 7,676 | 18,664 | 10,906 |
| `survives` | 5,646 | 13,767 | 8,024 |
| `raw` | 3,989 | 10,383 | 4,732 |
| `accepted` | 1,609 | 3,949 | 2,295 |
| `final` | 18,670 | 46,873 | 26,591 |
| `flagged` | 1,290 | 3,094 | 1,845 |
| `verify` | 138 | 327 | 198 |
| `answers` | 32,687 | 131,294 | 45,185 |
| `labels` | 36,664 | 164,823 | 51,043 |
| `group` | 1,035 | 915 | 1,229 |
| `lease` | 331 | 4,806 | 89 |
| `agreement` | 1,750,332 | 11,763,194 | 2,488,838 |
| `durable` | 1,443 | 3,352 | 2,039 |
| `names` | 431 | 1,013 | 618 |
| `clash` | 645 | 1,910 | 978 |
| `cancel` | 39 | 115 | 118 |
| `retry` | 81 | 213 | 114 |
| `amended` | 85 | 223 | 123 |
| `redo` | 42 | 108 | 61 |
| `withdrawn` | 1,477 | 8,152 | 2,271 |
| `pinned` | 131 | 404 | 210 |
| `room` | 75 | 57 | 119 |
| `sealed` | 1,512 | 3,255 | 2,182 |
| `catch-up` | 0 | 0 | 2,330 |
| `finishes` | 8,601 | 27,858 | 16,661 |
| `readable` | 7,202 | 63,005 | 12,148 |
| `failed` | 89 | 227 | 125 |
| `stays-up` | 89 | 287 | 67 |
| `retired` | 5,710 | 13,877 | 8,081 |

### The mend

Since 083347e a copy is not spare for `room` if one fault surely hid a keeper from the rover for the whole `silence`, up to the refusal.
That is narrower than "may have hidden" above: a fault's `doubt_ms` counts against the node, so nothing is excused on a guess. Doctored records
lie 1 ms to each side of both ends. Others show that nothing is excused by the absence of a node that is no keeper, by a keeper's full disk, by two cuts
with a contact between, or while another copy is still spare. The other checks that use spare copies are unchanged.

The record of the 12 machines at 8e2bb1e now has 1 violation instead of 26, so **it still fails**. That is the first refusal, at 429.3 s. The cut
was made from 338.8 to 338.9 s, but is recorded with 1.2 s of doubt, so the silence is sure only from 429.9 s. Neither the rule nor the doubt was changed to clear it.

## Three runs at 3eb7881

Each was made once, with the same load and the same seed or schedule as at 8e2bb1e, except that one clock step on the machines came 1 s later. They were recorded by 3eb7881, and the mend was
committed before any had ended. The local runs made 53,215 and 216,599 calls.

| record | `verify` at 3eb7881 | at 083347e |
| --- | --- | --- |
| `run` | `stays-up` 2 | `stays-up` 2 |
| seed 2 | `room` 10, `retired` 1 | `retired` 1 |
| 12 machines | `room` 15 | none |
| 12 machines, at 8e2bb1e | `room` 26 | `room` 1 |

The refusals that the old `room` fails on seed 2 were rover-7's, from 1012.3 s on. It had been alone since 895.2 s. Those on the machines were rover-8's, from 483.3 s on. It had been alone since 338.8 s.

No checker was changed for the violations that are left. A further run of seed 2, with the recorder of 157fbee, was begun after this one had failed.

### Killed by the check, and reported as an exit

| node | last answer | the check begins to kill it | recorded as ended, by SIGKILL |
| --- | --: | --: | --: |
| rover-4 | 2.041 s | 3.011 s, with two others | 3.020 s |
| rover-5 | 73.302 s | 73.669 s, with all others | 73.730 s |

Neither node's log has an error there, and the kernel killed nothing for lack of memory. The recorder asks `LocalNode::exited` before each call, from tasks that
run beside the one that kills. So `exited` probably reports a process that `kill` has signalled and not yet forgotten. That is an inference: the harness's code was not read,
and a record does not say who sent a signal. The other seven records of `run` at hand have no such exit. The mend belongs in the harness, since
excusing every exit during a kill would hide a node that had died just before.

### A result made during the last polls of the retirement

| seconds | what happened | source |
| --: | --- | --- |
| 1287.8 | The retired lander's lease on `end/before` ends | record |
| 1289.50 | lander-1's last poll begins. It lists datasets first, and tasks later | record |
| 1289.89, 1289.90 | lander-1 and lander-2 write to the files that hold the result's name, for the last time | the files' times |
| 1291.96 | That poll ends, with the task accepted and no result | record |
| 1292.15 to 1294.47 | lander-2's last poll lists the result, kept by lander-1 and lander-2 | record |
| 1294.7 | Polls end, with no later answer of lander-1 | record |

Copies of both landers' folders were then started, each alone. Each lists the result as accepted and kept by both, and `fsck` finds no fault in it. So the
node was right and the recorder is wrong. It found `retired` satisfied while no poll had the result, and lander-2's came in before the polls stopped. Since 157fbee the
retirement ends with one more poll of every node. That changes only the recorder, so this record still fails.

That `fsck` found 67 other damaged datasets on lander-1, which the check had rotted at 588 s, and none on lander-2. Forty are tasks' logs, which the check never reads. The other 27 are
results of `verify` tasks that lander-1 had listed by 590 s and gave correctly in the last reads, so the damage is presumably in the second run's copy. The scrub takes 6 hours, and 2 had passed.

### With the check mended

The harness did have that gap: `kill` let go of its lock between the signal and forgetting the process. c0276b6 marks the process under the same lock.
Each of the three mends had an independent review by a model. The two local workloads were then run once more, with the same seeds and
the same node, and [neither had a violation](../runs/past-runs-at-scale.md#the-history-check). Neither race has a test of its own, and a clean run does not show that it was met.

The manual's runs of 12 nodes are of the node at 3eb7881, and its run of 1,000 nodes is of 4f01277. The check itself is of
c0276b6 in `run`, of 157fbee with seed 2, and of 083347e on the 12 machines.

## Polls that took too long

The node at 70231b3 was run 36 times on machines of 8 cores that also ran simulations. The 12 runs that had a machine each were clean. Of the 24
that ran in pairs, six failed: four on `group`, two on `saved`, and one of them also on `finishes`, which was [the node's fault](full-nodes.md#results-that-nobody-announced).

In five of the six, one violation was traced in the nodes' event logs. Each item was on a second node within two seconds. The fault was the recorder's. A poll asked for
some 150 plans in turn, each answer waited for a commit, and a poll of over ten seconds was dropped. So no lander was listed for up to 100 s, while rovers
evicted what they had saved. A poll now asks for 16 plans at once. No checker changed. A dropped poll still leaves no trace in the record.

The node and recorder of 9c8c1f1 were then run 24 times in pairs, on the same machines at a load of 15 to 76. None failed `room`, `group` or `saved`, and 20 were clean.
In the other four, both landers took over from the retired one. Each is left 3.75 real seconds to do so, and all four ran on machines at a load of 30 or more, so stalls are the likely
cause. That was not confirmed. One of them also failed `finishes`, by [a fault of the node](full-nodes.md#results-that-nobody-announced). Another, at the highest load, failed `retired` for 4,463 items,
which looks like dropped polls and was not traced.

A debug build of 522d852 was then run 12 times, each on its own machine, at loads of up to 26. All were clean, seeds 5243, 4102 and 5430 among them.

## A second look, by a model that wrote neither node nor check

The promises were listed again from the requirements and the rewritten manual. The node's code was read only afterwards, to explain what runs showed.

| what the manual says | what changed in the check |
| --- | --- |
| The duty to keep data drains to the landers | `drains` is new. It had about 2,900 cases in each earlier record that it was tried on, and no violation |
| An acceptance is never taken back | `final` now also objects if a node stops listing an accepted task |
| Promises hold with any number of plans | `--small-plans` adds plans of one task, which every check judges. The usual load has about 230 plans |
| Outlooks, previews, and inputs that name one file of a folder | They are now listed as not tested |

### Changes to checks and fault tests by their own authors

| change | as strict? | why, and what was done |
| --- | --- | --- |
| The audit sees results that were salvaged into an open pack | Yes | The evidence comes from the simulated disk, and holds for one node, moment and hash |
| The swarm lets a task stay skipped though its inputs exist | Looser, by a case that the manual states | The task must be built on a name that a seal leaves out, and on nothing accepted. A planted bug is caught. Kept |
| The swarm excused work on a duplicate of a released result | No | It held even if the deleting keeper knew the later plan, which the manual does not allow. Removed in 260622f. The node still leaves such work unaccepted |
| f93562e spares such work if its plan came after the last copy was deleted | Looser, by a case that the manual has stated since 3942560 | A test shows that an earlier plan is not spared. Kept |
| The swarm requires a takeover only within 2 sols of a submission | Yes | No home was destroyed before that rule. Its deadlines are at most a day, so the manual asks no more by age |
| `cannot_differ` spared a task if any node flagged its input | No | A false flag on an input hid one on its task, though `clash` still caught the first. It now spares a task only if two contents of the input were listed |
| The `many_plans` tests ran without the recount | No | They now recount both nodes after each timed span. They still skip the passage of messages through their encoding |
| The test across machines gave the destroyed rover no room | No | Its loss then took no copy. It has its room back, and a retirement has its copies made again. It passed 13 times of 13, four of them at once on 2 cores |
| The same test has two more contacts after its power cut | Yes | It asserts the same |
| `a_node_without_the_bytes…` gives `far` no room | Yes | That makes sure of what the test is about. A simulated test now bounds the copies |
| `a_cut_off_pair…` names its witnesses | Yes | The pair could lawfully accept if a term had opened first. It now asks for an exact explanation, but never meets an open term |
| `results_that_nobody_waits…` starts after a kill | Stricter | It had needed a clean stop |
| The test of swinging runtimes | Yes | It has the same input and bounds |
| A poll asks for 16 plans at once | Yes | Shorter polls leave less in doubt |
| `run` probes the disk less often at low time scales | Yes | It sees fewer stalls, so it excuses fewer |

### Two heirs, and a lander that seemed to hold nothing

The records of those failures were gone, and ten more runs at loads of 10 to 100 on 8 cores met neither. So both explanations rest on the code and on timings.

**Two heirs were the node's fault.** The second lander left the first a 24th of `silence`, which is 37.5 s here. But the retirement must reach the first, and its takeover must
come back. Each push may wait 20 s, and promise 5 allows 60 s each way. In the ten runs the heir's first announcement came after 6 to 19 mission seconds, and with
3,196 plans after 51. Since 5969a99 a turn lasts at least 3 minutes. The check still asks for exactly one heir.

**`retired` was probably the check's fault.** A poll of over 10 real seconds was dropped, and a node with no poll in the last 18 counted as dead, with no copies. That would fail every
item at once, as was seen. A poll may now take 60 s once the node has answered, and a node's life is judged by when others were asked, not by when they answered.
The run with 3,196 plans had 42 polls of over 10 s, and no false alarm.

### Reads are slow with thousands of plans

In that run a poll of all plans took up to 54 s while plans were being submitted, and puts took 30 to 70 ms on average. During one such poll, half of a lander's other answers took over 0.5 s.
With 2,079 plans and no load, a poll took under a second. The likely cause was read from the code and not profiled. Once anything is flagged or withdrawn, each new plan has all causes traced through
all plans again, and every read waits for that. No promise broke, but so slow a poll shows little of `agreement`.

### The runs

All had 12 nodes. Local runs shared a machine of 8 cores, up to seven at once. A run across machines had six of 2 cores, with each lander alone on one, and 4 cores for the clients.
Its rovers had 24 MB. One lander's disk was held to 300 operations a second, and that of three rovers to 600. Those runs had no cuts and refused no put, so `lease` and `room` had no case.

| node | run | violations |
| --- | --- | --- |
| f12ff0c | `run`, seeds 7101 to 7103 | none |
| f12ff0c | `run --seconds 320`, seeds 7111 to 7117, at loads of up to 100 | **`pinned` 1**, on seed 7117 |
| f12ff0c | 2,079 plans across machines: 11 power cuts, and a lander that was a home killed and its disk deleted | none |
| 74c13a1 | `run --seconds 320`, seeds 7121 to 7125 | none |
| 74c13a1 | 3,196 plans across machines: 9 power cuts, after one of which the first lander had an empty disk | none |
| 071ad9c | `run --seconds 1000`, seed 7131 | **`finishes` 1** |
| 7ad6b28 | `run`, seeds 7141 to 7144 | none |
| 7ad6b28 | 2,483 plans across machines: 10 power cuts, five of them with all machines down together, and a home's machine destroyed | none |
| c7897c5 | `run --seconds 320`, seeds 7151 to 7154 | none |
| c7897c5 | 1,987 plans across machines: 7 power cuts, and a home's machine destroyed. Its 300 s of load are too short for the retirement | none |

Neither failure is a broken promise, and both lie in gaps that the check's page lists. No check was changed for them, so both records still fail.

- **`pinned`.** A rover that was cut off dropped a pinned copy, among its last six spare ones. Its records and the data that it had to keep came to 5,971,454 of 6,000,000 bytes, which is past 99.5%.
  The manual allows that. The check saw a disk that was 73% used, because `nodes` leaves the records out.
- **`finishes`.** A lander had two copies of a result when it was rotted. The check reads each name and hash once, so one damaged copy stayed. Later the lander announced the result twice. The first
  read was refused as `damaged`, and the second as `not_here`. It gave the right bytes 1.2 s later, and then announced the result four more times, with no restart.

### An upgrade with plans half done

Three landers and four rovers of 3942560 were replaced one at a time, at least 8 s apart, at `time_scale` 10. About a quarter of the tasks were accepted at the first stop. Each node took a plan just before
its stop and another just after. There were 20 plans, 909 accepted results and 447 raw items, with `verify` tasks, a cancel, a withdrawal, a pin and a seal.

After its start, each node listed every plan, acceptance and dataset that it had before. In the end every plan was finished, every item had the right bytes on at least two nodes, the orders still held, and `fsck` passed.
That was so with landers first and SIGTERM, and in a mixed order with SIGKILL, both to f12ff0c. It was so with rovers first to 7ad6b28, and in the mixed order to c7897c5. No standing plan or release was open.
