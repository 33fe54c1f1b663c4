# An independent record under faults, and an upgrade from 0.4.0

A model that had written none of the code did this, with release builds on one machine of 32 cores. Other work kept its load average between 60 and 100.
It read the brief and the manual, listed their promises, recorded what clients sent and got while nodes failed, and judged the record.
The scripts are outside the repository.

## Results

No record shows a loss of saved data or a wrong answer. One earlier bug [was only mostly mended](#a-wiped-lander-fell-short) at first.

| Check | Commit | Result |
| --- | --- | --- |
| Records, seeds 450577 to 450579, after the last fixes | c2bec144 | Clean: 75,012 calls and 4,250 accepted tasks, through 26 kills, 6 pauses and 24 losses. 7,454 letters were lost, and 7,348 repeated |
| The upgrade, full landers, cut contacts, and the scripts of earlier bugs | c2bec144 | All pass, with the same 13 adapted. A second model had made two of those stricter. The wiped lander passed 12 of 12 |
| Records, seeds 444399 to 444401 | ac72a997 | Clean: 68,212 calls and 3,870 accepted tasks, through 23 kills, 6 pauses and 19 losses. 5,383 letters were lost, and 5,254 repeated |
| Records, seeds 8104, 8105 and 443389 to 443391 | 2093cfa0 | Clean |
| Records, seeds 8101 to 8103 | A build of just before | No fault of the system, and [two of the harness](#alarms-that-were-the-harnesss) |
| Upgrade from 0.4.0, seeds 1, 443389 and 444399 | One on each of the three | All 58 comparisons hold |
| Landers that fill up, and contacts that end in mid-message | Once on each of the last two | No dataset was short of copies, or lost |
| 111 scripts of earlier bugs, their controls, and 34 cases | The last two | All pass, [13 of them adapted](#earlier-bugs-scripts), but for one that fails at times |

### A wiped lander fell short

[Slack in the held room](../decisions/repair-before-a-first-save.md#slack) has since ended this.

A full lander of 30 MB is wiped, and must get its 50 saved datasets back while rovers offer a backlog. In 9 of 30 runs at 2093cfa0, and 8 of 30 at ac72a997,
one or two of them keep a single copy. The lander has then taken 18 new datasets, and is full. In the nine runs that were watched for 16 mission hours, none was repaired.
Before [the fix](../decisions/repair-before-a-first-save.md), it was 46 of 50.

The likely cause was read and not proved. `room_held_for_repairs` holds just the lost packs' bytes, while the records go on growing, to 1.75 MB, after the rest of the room has been given away.
The script passed in two of the three runs of the whole set, so one run of a script that depends on timing shows little.

## Method

Ten real nodes: two landers, two teams of three rovers, a relay, and an archive on Earth. Sessions pass through TCP relays that can be cut.
Earth has only letters, through folders, to the relay and one lander. Their carrier loses a fifth, repeats a fifth, and cuts a hundredth short.
It delays each by 2 to 5 real seconds and some by up to 60, and blacks out each direction by itself.

For three to four minutes, clients use the HTTP API of any node, Earth's too. They give plans, orders, seals, pins, releases, revisions and editions, each plan and order under a new author.
Plans have several outputs, gates, teams' witnesses, and programs that fail or give random bytes. A bundle gets a new version in mid-run. One rover is switched off for three stated sleeps.
Each program prints its task's name and the SHA-256 of each input, so a result shows what it was built on.

Meanwhile nodes are cut off, killed, paused, wiped, restored from old copies, given flipped bits, and destroyed and retired. A loss waits until the last one's data has two copies again.
Then all links heal, letters are no longer lost, and after 40 quiet seconds everything is read on every node. A seed fixes the choices, but not the timing.

| Run | Mission seconds in a second | What differs |
| --- | --- | --- |
| dense | 60 | More load and faults |
| tight | 60 | Rovers have 16 MB |
| long | 1,000 | About three sols pass |

## The promises, and what checks them

Numbers 1 to 5 are the brief's. The others are the manual's.

| | Promise | The record requires |
| --- | --- | --- |
| 1 | Saved data is on two disks, and survives a loss | All that any node called saved ends on two nodes, unless it was released. It cannot see `fsync`, since a kill keeps unsynced writes |
| 2 | No rover deletes raw data without two acknowledgments | Only the outcome, as for 1. A separate load fills landers and searches the disks for copies as it goes |
| 3 | A task has one accepted result, and a mismatch is flagged | One hash in all reads and feeds, never taken back, built on accepted inputs. Two saved contents end flagged everywhere, and what cannot differ is never flagged |
| 4 | A group never waits on absent rovers, and no claim comes before a lease ends | A cut-off team runs and saves a new plan. Every task that has its inputs ends. **Leases are not checked** |
| 5 | Two nodes agree after 60 seconds | All agree at the end. **The time is not checked** |
| 6 | 1 to 4 hold however letters are lost, repeated or reordered | Every check includes Earth. The order in which state is merged is not seen |
| 7 | A confirmed put or plan survives all but the loss of that disk | It is there at the end |
| 8 | A read gives the right bytes, and a name is bound for good | Each read matches a put or a program's output. A node serves what it lists, and refuses other bytes for what it has served |
| 9 | A clash is flagged, with all that is built on it | So on every node |
| 10 | Failure is final | What any node called `failed` is not accepted without a retry. No failing task is accepted, nor a random one with `verify` |
| 11 | A cut-off team accepts its own plans | It does so within 30 real seconds, during the cut |
| 12 | While keepers have room, no release deletes what a pin or plan needs | Pinned data ends on its node and plans finish, though another node releases it at once. What is put later stays |
| 13 | Released data goes once all nodes have been heard | No node ends with reclaimable bytes |
| 14 | A seal lists all earlier puts and bars later ones | That, and the right tasks are skipped. No gather is short and unflagged |
| 15 | Orders and withdrawals hold everywhere | The last order holds, and just the withdrawn results are refused. One node gives each plan's orders, so **orders that cross are not checked** |
| 16 | Each output is a result of its own | All checks apply to each. A missing file fails only its output |
| 17 | A gate decides whether a program runs | A result is empty exactly if the plan and the findings say so, and gathers leave out just those |
| 18 | An edition has its own name, and says what it lacks | Its bytes list just the other inputs. The plain name has all, and ends as the best |
| 19 | A revision runs what changes, and `latest` follows it | New names for just those tasks, in a second plan too, built on the new inputs and the same on all nodes |
| 20 | A task runs the version of the bundle that its plan names | The version that it prints is that of its lineage, and the old one if it was submitted before the change |
| 21 | Plans and orders are recorded with their author | Every node has each, with the right node, and none that nobody gave |
| 22 | Sleep costs no result | The other checks hold with a sleeper. **Placing by `awake`, slot-hours and checkpoints are not checked** |
| 23 | Results reach homes and `deliver` nodes, and fetches arrive | Each is announced there, and can be read just after its event |
| 24 | No repeat runs before it begins | So |
| 25 | No node ends by itself, listings are whole, and valid calls are not refused as invalid | So |
| 26 | An upgrade keeps data, plans, ids and acceptances | [See below](#the-upgrade) |
| 27 | Scale, the cost of a sync, deadlines, the outlook and the runway | **Not checked** |
| 28 | Drift and jumps of clocks, power cuts, keys, the sandbox, and letters by BPv7 or datagram | **Not checked** |

There are 35 checks. A small sound record was doctored in 42 ways, at least one for each check, and each was caught by the check that it was meant for.
Each run also counts the gates, editions, revisions and so on that it judged, so that a check with nothing to judge shows.

### Alarms that were the harness's

| Run | Alarm | Cause, and the change |
| --- | --- | --- |
| 8102, 8103 | A node lists a dataset, and answers `too_large` | The client asked for over 8 MiB in a batch. It now reads such a name alone, and the check is unchanged. That had also hidden rot from the reads that are meant to find it |
| 8101 | None, but the run never counted as quiet, which switches one comparison off | Shrinking caches counted as change. Now only arrivals do, and a run that does not come to rest fails |
| Upgrade 443389 | A node restarted by itself | The check took the harness's own kill for the one restart that a new fleet file allows. The node's log has one of each. The same record is clean under the corrected check, and a doctored second restart is caught |

Nobody else has checked these three changes.

## The upgrade

Seven nodes of 0.4.0 get about 80 plans. These are left open: plans that wait for an input, a cancelled and a failed one, a standing plan, pins of released data and of data to come,
releases that a pin or plan holds back, a sealed prefix and an unsealed one. One rover is cut off throughout, with data, a plan and a pin that no other node knows.

The nodes are upgraded in random order, two of them after a `SIGKILL`, while both groups take new work. The data that the absent rover has pinned is released on the way.
Afterwards the fleet gains a team. The record is judged as above, and 58 comparisons require that:

- each node has the plans, ids, datasets and acceptances that it had, and passes `fsck`;
- every open plan finishes, and old files get their old ids, also once there are teams;
- old pins, seals and cancels hold, a new unpin or retry undoes them, and deleted data stays away;
- 0.4.0 refuses a converted store.

With each store wiped at its upgrade, 39 of the 58 fail.

## Earlier bugs' scripts

Earlier testers left 111 scripts of bugs, each with a control, and 34 smaller cases. Thirteen no longer pass as written, because a rule changed on purpose.
Each was run again on the release build with its set-up adapted, and passes. All keep their verdict, except the last two rows.
The repository's tests were read and not run.

| Script | What changed | Test in the repository | As strict? |
| --- | --- | --- | --- |
| `late-mismatch-never-flagged` | While a node is away, only a full keeper deletes | `a_late_run_is_compared_with_a_result_that_was_deleted_for_room` | Yes |
| `pinned-last-copy-evicted` | The same | `a_pinned_last_copy_gets_keepers_again` | Stricter |
| `put-after-unheard-release` | The same | `a_put_after_a_deletion_that_its_node_has_not_heard_of_is_kept` | Stricter |
| `put-wait-saved-on-released-copy` | The same | `a_put_is_not_saved_by_copies_that_were_released_and_deleted` | Stricter |
| `released-twin-hides-kept-result` | The same | `a_result_is_read_though_its_equal_twin_was_deleted` | Yes |
| `short-gather-released-never-flagged` | The same | `what_was_built_on_a_short_gather_is_flagged_though_the_gather_was_deleted` | Yes |
| `scrub-never-reaches-later-packs` | The default `scrub` is 7 sols | `a_rover_that_restarts_four_times_in_a_pass_finds_rot_in_that_pass` | Yes, with `scrub = "6h"` |
| `full-disk-cuts-accepted-output` | A task's files are in memory, where the script does not find them | `no_sure_output_is_cut_though_others_fill_the_disk_between_two_checks` | Yes, for the runner alone |
| `program-swapped-mid-run` | The same | `a_program_that_is_swapped_in_mid_run_gives_no_result_and_blocks_no_other_kind` | Yes |
| `old-program-runs-as-new-version`, `half-copied-program-runs` | New kinds no longer restart a node | `charters/rollouts.rs` | Yes. It was added because the first replacement ran no task |
| `task-that-kills-its-node` | Files in memory. The adapted script also requires a death | `planner/faults.rs` | Yes. It was added because the first replacement had no real process |
| `ion-range-changes` | A letter now saves the item over 1,200 light-seconds. The adapted script requires that to take 1,200 s. With the first range it would take 13 | `an_ion_contact_follows_its_ranges` | Yes |
