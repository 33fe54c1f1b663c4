# The record, repeated on the fixes of 0.6.0

[The record](../../tests/record/README.md) runs real nodes under load and faults, and judges what their clients saw.
The testers are models. The one that made these runs wrote none of the fixes. Other work kept the machine's load average between 30 and 100.

## Runs

No run lost saved data, or served wrong bytes. The alarms of seed 612 were [traced later](#runs-with-crossing-requests).

| Seed | Commit | Options | Alarms |
| --- | --- | --- | --- |
| 601 | 72833c60 | `--checks-writes none` | None |
| 602 | 72833c60 | `--checks-writes none --teams 2 --rovers 6 --faults siege,mesh,kill` | None |
| 603 | 72833c60 | `--stories race --faults long_split,kill --scale 300` | Work that had not ended |
| 603 | 72833c60 | The same, with `--calm 60` | None |
| 604 | 72833c60 | `--rovers 2 --archives 0 --stories reseal,rebind --faults wipe,rollback --scale 200` | None |
| 605 | 72833c60 | `--rover-disk 6MB --lander-disk 200MB` | None |
| 606 | 72833c60 | `--letters half --scale 300` | An unknown node |
| 607 | 72833c60 | `--stories rivals,intent,chain,standing --faults add,clock,split,kill --age 8 --seconds 80` | The field `empty` |
| 608 | 72833c60 | `--sleepers 3 --scale 1000 --gaze 3` | None |
| 609 | 72833c60 | `--scale 100 --scrub 1000 --checks-writes all` | None |
| 610 | 27bf7e5d | `--mounts --faults fill,kill,split` | None |
| 611 | 27bf7e5d | `--rovers 2 --archives 0 --stories reseal,rebind,rivals --faults wipe,rollback,kill --scale 200` | None |
| 612 | 27bf7e5d | `--tree --link-rate 250000 --teams 2 --rovers 6` | A backlog on thin links |
| 612 | 27bf7e5d | The same, with `--calm 55` | The same, and an unfinished sweep |
| 613 | 27bf7e5d | `--letters earth --scale 300 --checks-writes all` | None |
| 614 | 1e88f990 | `--seconds 80` | None |
| 615 | 1e88f990 | `--rover-disk 6MB --lander-disk 200MB --seconds 80` | None |

### The alarms

- **Work that had not ended.** `comes_to_rest` failed, and with it `all_finish`, `nodes_agree` and `never_taken_back`, for 15 of 184 checkpointing tasks.
  Each now runs twice, and the last were still being accepted while the nodes were asked. No node took an acceptance back, and a longer wait was clean.
- **An unknown node.** Two plans named a rover under a second after it was added, and `sound_refusals` objected to their refusal. Both nodes first listed
  that rover afterwards, so the load was at fault. It now waits until the node lists the newcomer. The check is unchanged.
- **The field `empty`.** `answers_last` saw it come and go in the rows of tasks, and nothing else change. Since e2ce3cb4, a node that lacks a result does not say
  whether it is empty. That was known as tasks-drop-field-empty. The check is unchanged.
- **A backlog on thin links.** The first run ended while results were still arriving, with 8 tasks open and a pin unmet. In the second, no count of tasks
  changed for 55 s, and 5 tasks still lacked an input. Each was on the two rovers at the tree's far end. Their neighbour had stored about 10 MB,
  which is all that one link carries in such a run, and was writing until the end. So that link was probably full, but no run waited until it had drained.
- **An unfinished sweep.** In that second run, `sweeps_end` found 100 and 2,300 reclaimable bytes on the landers, with no node awaited. They met only through a rover.
  This is an [earlier lead](../../tests/bugs/LEADS.md), and was not traced.

## Runs with crossing requests

Another model made these at 50998085, at a load average of 40 to 115. It added the stories of `crossings.py`, two checks, and the faults `ferry`, `snip`, `mute`, `stutter`, `hidden_loss` and `leap`.
No run lost saved data, or served wrong bytes, and no check was eased.

| Seeds | What | Alarms |
| --- | --- | --- |
| 612 | As above, with `--linger` | One waiting task, and four unfinished sweeps. Both were a backlog: the task was accepted, and no node had reclaimable bytes, within three more real minutes |
| 607 | As above | All 571 lines were `empty` going between false and null, as the manual allows |
| 703, 704, 705, 711, 712, 714 | Differing runs; full rovers; leaps; all stories; small landers; only letters | None |
| 701, 702, 706, 710 | `countermand` with cut contacts, letters, leaps, or delay and drift | `crossed_orders_settle`. Each task that it named was replaced, and had an accepted successor |
| 707, 709 | Full landers | Unsaved data and unfinished sweeps. The load had filled the fleet with unreleased data. After 707, `churn` was given small results |
| 708 | Leaps with `series` | `repeats_wait`, which counts in real time |
| 713 | Only rovers, and then one lander | `sweeps_end` on that lander. The manual says that such a fleet keeps released raw data |

## Runs on 0.5.0

Another model made these at d5aee4c0. None lost saved data.

| Seeds | Alarm |
| --- | --- |
| 901, 902 (with fewer checks), 932, 961 | None |
| 911, 921, 962 | `intent_holds`: standing-orders-miss-revision |
| 942, 951 | `seals_hold`: wipe-after-release-seals-short |
| 921, 941, 952 | `answers_last`: tasks-call-empty-result-full |
| 942, 952 | `repeats_wait`: fast-clock-runs-before-start |
| 921, 931 | `all_finish`: a false alarm, for an order under a standing plan's bare name |

## Verdicts on eased checks

### The four disputed checks, and `churn`

A further model judged these on the code of d41eeb1d. It saw all four alarms again, with seeds 801, 802 and 804. Three were not the product's bugs.
Those checks were replaced, and `doctor.py` has six forgeries for the new rules. `countermand` and `leap` are now in `all`.

| What | Verdict | The rule now |
| --- | --- | --- |
| `crossed_orders_settle` | Wrong: a revision cancels the task that it replaces | After last retries, exactly one version of the task is alive, and it may be a successor only if the record has a revision. After last cancels, no version waits |
| `repeats_wait` | Wrong: it took mission time to pass evenly | The record has each change of speed, and the check counts mission seconds, with the same margin |
| `answers_last` | Wrong for `empty`, which [the manual](../../docs/api.md) makes null on a node without the result | `empty_is_true` judges that value. A node that serves an accepted result must give it, true to the bytes. No two answers for one state of a task may differ in it |
| `sweeps_end` | Thought wrong for a lone lander. Another model rejected the excuse, and it is [an open bug](../bugs/lone-lander-keeps-reclaimable-data.md) | Unchanged |
| `leap` | The load was at fault too. Plans that were made during a leap got periods of sols, and later clocks and newcomers lost the leap's offset | Both are mended |
| `churn` with small results | A needless easing, as far as one run shows | Its results have 300 kB. Seed 806 was clean with them on landers of 30 MB. The record still cannot tell when a whole fleet is full |

| Seed | Options, with the new rules | Alarms |
| --- | --- | --- |
| 805 | `--faults leap,split,hidden_loss,kill,ferry,add` | None |
| 806 | `--stories churn --archives 0 --rovers 3 --lander-disk 30MB --rover-disk 20MB` | None |
| 807 | `--landers 1 --archives 0 --seconds 70 --age 4` | `all_finish` and `answers_last`: three tasks had their inputs, and ran only while the fleet aged. It is [a bug](../../tests/bugs/wiped-rover-waits-for-own-frames/README) |
| 808 | `--letters half --scale 300 --faults leap,split,kill,wipe,rollback,stutter` | None |
| 809 | All stories and faults | None |
| 810 | `--stories countermand,series,standing,cross --faults leap,split,kill,snip,ferry --seconds 90` | None |
| 811 | `--teams 2 --rovers 6` | None |
| 812 | `--rover-disk 6MB --lander-disk 200MB` | None |

After 807, `empty_is_true` was made to compare only answers for the same state, since a task that has no result yet is not empty.

### The three changes of bd02ae19

[An earlier record](an-independent-record.md) changed three rules after alarms. Its harness is not in the repository, so a second model
judged them from their description.

| Change | Verdict |
| --- | --- |
| After `too_large`, a name is read alone | Sound. The limit of 8 MiB is in the manual, and the check stayed |
| Only arrivals count against quiet | Sound. It switches a comparison on, and copies are still counted afterwards. This record lacked its other half, that a restless run fails, and now has `comes_to_rest` |
| The harness's kill is not the restart that a fleet file allows | Sound as described, since a doctored second restart is caught. It could not be run again |

### The exemptions of this record

The same model judged these.

| Check | Verdict |
| --- | --- |
| Alarms for names that end in `/m/r` were expected | Sound: a known bug, and not suppressed |
| `announced_is_readable` was expected with `race` | Open. The manual lets such a read need `provisional=true`, but nothing reads again with it. It is not suppressed |
| `announced_is_readable` excused 10 s after any fault but a split | Too lax for pauses, throttles and full disks. Now only kills, stops and starts |
| `seals_hold` excused released names after a loss | Too lax: it hid wipe-after-release-seals-short. It now counts all that was seen saved, and found that bug, also after a restore |
| `fetches_arrive` excused restarts | Too lax. Removed |
| `sweeps_end` needed landers that meet | Too lax. Removed |
| `nodes_stay_up` excused a filled node for the whole run | Too lax. Now only while it is full |
| `two_copies_throughout` needs only one copy from a loss until 30 s after its repair | Lax: that covers all names, and for good if the repair never ends. `repairs_end` was added, and `cases` counts both kinds of listing. The 30 s stay |
| `group_goes_on` excuses a team after any takeover | It follows the manual, but hides that a cut-off team does not accept some of its own plans, and is wider than that. Left |
| `all_finish` skips revised stories | A gap: nothing checked that dropped work stays stopped. `intent_holds` was added |
| `leases_hold` excuses a newer token, and `mismatch_flagged` waits four hours where only rovers link the landers | Sound |
| The story `twin` is not in `all` | Sound: other witnesses make another file |

### That model's own easings

A third model read these. The runs above were judged after the two were tightened, and `doctor.py` has eight forgeries for the new rules.

| Easing | Verdict |
| --- | --- |
| An order by a standing plan's bare name counts for its one repeat | Sound |
| `last_order_holds` leaves revised tasks to `intent_holds` | Sound, but neither judges a story `intent` that ends early. Left |
| Only `rivals_settle` and `answers_last` judge names that two plans make | Too lax: both sides could vanish unflagged, and equal sides could have any bytes. Now each confirmed side must end on two nodes, every read must have one side's bytes, and two nodes must refuse a name whose sides differ |
| Each added node allows one restart | Too lax: it never expired, and the newcomer had one too. Now it covers only an older node, and only the restart at which that begins to list the newcomer |
