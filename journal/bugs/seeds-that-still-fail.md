# Seeds that still fail

**Open.** These seeds were traced after the code was frozen, so no fix and no workaround was tried. *Seen* means that a trace or the scenario shows it, and *read* that it follows only from the code.
All fail at c2bec144, but for 3002100199, which was run only at 4d964518. `corvid swarm --seeds N --trace NODE` replays one. None of these failures is a wrong result, or a loss of data that was not released.

| Cause | Seeds | Fault of | How long it lasts |
| --- | --- | --- | --- |
| A mark revives an outdated acknowledgment | 2002100629 | The product | The released data is gone |
| A token goes to a destroyed node again and again | 2001201719 | The product | Days for each hand-over |
| Two sides outbid each other's terms | 3001200376 | The product | No end in 21 hours |
| Data stops two hops by letter from its node | 3001200250, 3001200369, 3001200495 | The product | No end in three to four days |
| Witnesses restart faster than letters travel | 3001200334, 3002100123, 3001250057 | A stated limit of the product | While the restarts go on |
| Every confirming run is lost | 3001200678, 3077100054 | A known issue of the product | Until a `retry` |
| [A host never stays up for a whole run](task-given-up-beside-saved-result.md), traced later | 2535150054 | The check | While the crashes go on |
| Released data rightly stays | 3002900103, 2001203414 | The check | |
| A plan names a retired home | 3002100199, 3002100289, 3002150018 | The case | |

Seed 3002100114 has [its own page](saved-by-a-letter-from-a-lost-disk.md). Seeds that only ran out of time were not traced.

## A mark revives an outdated acknowledgment

This one [is fixed](mark-revives-outdated-acknowledgment.md).

The audit says that rover-2 "deleted raw pack 3-11b35ec7a39a-7, and left it on no node". **Seen:**

| Second | Event |
| --- | --- |
| 40,849 | Rover-2 takes copy token 514. Rover-5 has 513, and both landers have 512 |
| 43,330 | Lander-2 rightly evicts its copy under the rovers' tokens |
| 44,225 | A planner releases `raw/` on lander-1 |
| 45,196 | Lander-1, which has taken token 640, deletes its copy. Four rovers follow |
| 47,535 | Rover-2 evicts the last copy, and names the two landers as its keepers |

**Read.** Lander-1 had not heard of the rovers' tokens, and marked the pack with itself and lander-2 as keepers. In `PackCell::join` a mark replaces all tokens, higher ones too, and an eviction retracts none.
So rover-2 counted a token that ranked below its own, for a copy that had gone before the release.

Both landers had stored the pack, as promise 2 asks, but the rule of ranks did not hold. A user sees released data go. The harm is that a pin which comes late finds no copy to rescue.

**Likely fix.** Let a mark keep its tokens' numbers, so that a rover with a higher token rescues the pack. The numbers are zeroed so that neighbouring cells are equal, so this costs ledger space.

## A token goes to a destroyed node again and again

This one [is fixed](token-goes-to-destroyed-node.md).

## Two sides outbid each other's terms

This one [is fixed](rival-terms-by-letter.md).

## Data stops two hops by letter from its node

This one [is fixed](pin-unmet-over-two-hops.md).

## Witnesses restart faster than letters travel

**Seen.** In 3001200334 and 3002100123, six nodes each restart 22 to 46 times in the last 96 hours, in a fleet that is three hops of 24 minutes wide.
In the first, every node says that a saved result waits for a term. In the second, the term's number has risen by over 200, and a task stays `failing`. Seed 3001250057 is put here only for its message, its links and its restarts.

**Read.** This is what [restarts and letters](restarts-and-letters.md#terms) left: most members must outlive one round trip together. That rule keeps acceptance safe.

**Likely fix.** Once a term does open, move the seats to nodes that stay up. Until then, name such nodes as witnesses.

**Test.** `witnesses_that_are_hops_apart_accept_though_each_restarts_every_two_hours` is expected to fail. Its six witnesses in a row accept nothing in two days if each restarts every 6 hours, and all if every 12.

## Every confirming run is lost

**Seen.** `free/0/20` has one unsure result. Its estimate is 519 s, but its later runs go on for hours, on nodes that restart every few hours. Nine are recorded as lost, and the witnesses give the task up after the automatic retry.

This is [a correct task that fails](lost-task-reads-failed-and-then-finishes.md). The check excuses a task that was given up only if its kind is flaky.

Seed 3077100054 shows the same at d5aee4c0: all nine runs of a task are recorded as lost on one rover, and the witnesses give it up.
`a_sound_task_finishes_though_its_nodes_went_down_under_both_rounds` stages it, and is expected to fail.

## Released data rightly stays

`check_purged` goes by names. It objects if one pack with a name was deleted everywhere, and another pack with that name stays.

- **3002900103.** After rot, rover-2 moved a sound dataset into a new pack. The old pack was deleted, and the new one rests on lander-1 and rovers (seen). Released raw data goes only once no rover is its keeper.
  The fleet has one lander, but the check counts its relay as a second (read). One attempt had it object, in such fleets, only to a pack that was itself deleted everywhere.
  A second model undid that, since any node that wrongly brought released data back in a new pack would pass. A stricter excuse would have to know why the pack was made. The seed has since shifted, and passes.
- **2001203414.** Lander-2 took a pin at 21,639 s, met rover-2, and was rolled back to before the pin. Five seconds after meeting rover-2 again, it moved the dataset into a new pack (seen).
  So the pin had come back, while the audit counts no pin whose node has lost its disk (read). Taking any pin that every node knows as a hold passes the seed, but a second model rejected that, since a pin that wrongly outlived its unpin would pass too. The check is unchanged.

## A plan names a retired home

The case names a `home`, destroys it, and submits the plan after the retirement. In 3002100289 those happen at 447,880 s, 449,090 s and 449,963 s. The node rightly refuses with "home: rover-4 is retired; name another node".
The other two seeds give the same refusal. A case now expects it, if its scenario has retired that home by then.

## Rescued copies fill a lander

**Open.** A model traced seed 2000777046 at d70d292a. `check_purged` says that `raw/0/1/2/1` "was deleted on release, and is on rover-1". Nothing is lost, and no answer is wrong. No fix was tried, and the check is unchanged.

The seed passes at 2f29365a, so the change to releases in 7d31bcd9 was suspected. But 0.6.0 fails it with the same message, and with the same surplus on lander-1. At 47d3e2e4 it fails for `raw/0/1/1/2`, which was not traced. **Seen:**

| Second | Event |
| --- | --- |
| 33,991 | A planner releases `raw/`. The frame's reader has been cancelled |
| 56,459 | The reader is retried. Lander-2 moves the frame to a new pack ten seconds later, and rover-1 to another at 57,714 |
| 58,908 to 65,111 | The reader is cancelled again, and retried on two nodes |
| 66,347 to 66,363 | Lander-2, rover-2 and rover-1 each move the frame from one pack to a new one of their own |
| 70,065 | Two of its packs have reached both landers, and are deleted everywhere. Two others never reach lander-1 |
| 70,676 | Lander-1 answers `NoRoom` for such packs. It ends with 6 MB of room, and a frame has 40 |

Lander-1 then has five pinned frames in eleven packs, so 240 of its 1,146 MB are surplus.

**Read.** The packs that stay do so rightly, as in [3002900103](#released-data-rightly-stays): released raw data goes only once no rover is its keeper, and that takes both landers.
The surplus is a fault of the product. Each node with a marked pack rescues it, unless it already has an unmarked copy (`is_wanted_after_all`). Nothing merges the new packs, and a pin of the name holds them all.

**Likely fix.** Let a held name hold only one of the packs whose items have the same `born`. That deletes copies, so it needs a rule by which all nodes choose the same pack.

It must also keep a node that has only the losing pack from rescuing that again when its mark arrives. No such rule was built.

**Test.** `known_issue_data_that_two_nodes_rescue_is_stored_once_on_each` is expected to fail. A rover and a lander each pin a frame and then hear of its mark, and both landers end with two packs of it.
Shortly before 8917a2ab the seed failed for `raw/0/2/3/1`, which two nodes rescued within eleven seconds of each other.

## Seeds that fail at d41eeb1d or later

A model traced these. Seeds 2000730291, 2301960306, 3002730079 and 3002730363 have passed since, which may be only a shift. Seed 2301960166 still fails.

| Seed | What fails | Fault of | State |
| --- | --- | --- | --- |
| 2300730354, 2000730291 | A recount finds all inputs of a task present, and the count does not | The check | Replaced |
| 2301730057 | A `verify` task gets no second run in four days | The product | [Fixed](travelled-token-gets-no-second-run.md) |
| 2301960306 | An input does not cross a small lander in four days | The product | [Open](input-does-not-cross-full-lander.md) |
| 3000740039 | No term opens in a calm of 21 hours | The product | [Fixed](dead-writer-delays-a-term.md) |
| 2301960166 | An accepted output that is sent on request does not count as saved | The case | Unchanged |
| 3002730363 | Raw data is not saved in a group of three rovers and two relays | Likely the product | Likely [fixed](raw-data-unsaved-beside-full-relay.md) |
| 3002730079 | Two terms are live after the calm, and one node of eleven differs from the rest | Not traced | No test |

- **2300730354.** The task is a gather of which every input is void. The manual has it skipped, so the count rightly says that it cannot run. `check_inputs` asked whether all its real inputs are here, which is true of an empty list.
  It now demands that such a gather is counted as lacking inputs. It goes by the void inputs, and not by the set `emptied` that the count uses.
  `a_recount_agrees_that_a_gather_of_void_inputs_cannot_run` runs the seed, and fails with the old check. Seed 2000730291 is put here for its message, and because one of its plans has a gather at that index.
- **2301960166.** Seen: the output's two packs lie only on rover-1 and rover-4. Rot hits rover-4 at 1,321,166 s, and it reports none in these packs, which nobody reads.
  The case keeps the default `scrub` of 7 sols, but ends four days after the rot. A copy of it that may last 400,000 s longer passes. Such a case should last for a whole `scrub` after its last rot.
- **3002730363.** Seen: the fleet has no archive, and the other two rovers have no room for a frame of 40 MB. Relay-1 holds 244 of its 400 MB, so the frame would take it over five eighths.
  That limit has since been lifted for such fleets. The seed was not run just before and after that change.
- **3002730079.** It differs from 3000740039, in which all nodes hold the same terms.

## Seeds that failed at 0f3dc7a0 or be076b66

A model traced these at a297af90, whose nodes act as those of be076b66. None is a loss of data, or a wrong answer of the product.

| Seed | What fails | Fault of | State |
| --- | --- | --- | --- |
| 2300750175 | A wrong result that no fault explains | The audit | Fixed |
| 1000750159 | A default panel never gets a term | The product | Fixed |
| 2301980049 | A task stays `failing` | The product | Fixed |
| 2301980115 | An input waits for a link that has ended | The product | [Fixed](data-waits-for-a-link-that-has-ended.md) |
| 3002750095 | Released data stays on rovers | The check, or a needless move | Open, as 3002900103 is |
| 1000750102, 3002740249 | Raw data stays unsaved beside a full rover | The product | [Fixed](raw-data-crosses-a-full-rover.md) |
| 3002751057 | No term opens in a calm of 12 hours | The product | [Fixed](dead-writer-delays-a-term.md#a-wrong-clock-had-the-same-effect) |
| 3002751096 | Saved results wait for a term | [A stated limit](#witnesses-restart-faster-than-letters-travel) | Open |
| 2000750200 | A sound task is given up | [A known issue](#every-confirming-run-is-lost) | Open |
| 3000750069 | A term is being changed as the calm ends | The case | Unchanged |
| 2300750019 | Nothing: it passes, which may be only a shift | Not traced | No test |

- **2300750175.** Seen: rover-4 ends a task of a new revision at 17,406.919 s under a `wrong-results` fault, and tells of that plan's tokens at 17,407.003 s. The audit dropped the run, since it did not know the plan.
  It now keeps such runs, and also results that are stored in that time. A fault still explains only a run on its own node and in its own time.
  Showing the audit the plan as its first job starts would be simpler. But a crash can still undo the plan then, and the tasks that it replaces would be excused.
- **1000750159.** Seen: the only lander is destroyed after 21 minutes, and a calm of 21 hours follows. Only landers opened a default panel's first term ahead of its first plan, so the panel had none when a second witness was destroyed.
  Its rovers now do, once its landers are retired, overdue or silent. `rovers_open_the_default_panel_whose_only_lander_they_never_met` failed before.
- **2301980049.** Seen: the node that submitted a plan and was its home is destroyed 23 days later, and a task is left `failing` without one vote. Read: witnesses take a task for stranded only on the word of its submitter or a home, and nobody takes over so old a plan.
  They now judge alone once all of those are retired. `the_witnesses_judge_alone_once_its_submitter_and_its_homes_are_gone` failed before.
  At first it was enough that they were gone. But a cut-off group takes its landers for gone, and failed a task whose version had only yet to reach it: see `witnesses_that_are_cut_off_with_an_older_file_do_not_fail_the_task`. At 0f3dc7a0 this seed was reported for a task without a result.
- **2301980115.** Seen: two links have been up for four days, and their nodes still publish mean waits of 63 and 41 hours, for gaps of many days before. So a link that ended four days ago counts as the shorter way.
  The wait ends once that link has been gone for longer than those add up to.
  One attempt counted a gap for at most 48 hours once its link was back. That test and the seed then passed. But `saved_data_ends_on_two_disks_though_the_last_lander_is_retired`, whose links change every 60 hours,
  left a dataset on one disk in its seed 29. Why was not traced, so the change was undone: a repair matters more than a wait.
- **3002750095.** Seen: after the only lander is destroyed, rover-5 takes a higher token for a released pack, and five seconds later moves the data to a new pack. Promise 2 then keeps that on rovers, since only relays are left. Whether the move was needed was not traced.
- **1000750102.** Seen: rover-5's only neighbour has 28 MB beyond its reserve, and a frame has 40. The rover behind that has 929 MB. Read: the middle one can delete its own data only once two others have it, and takes no unsaved pack into its reserve, even to pass it on.
  In 3002740249 the middle rover answers `NoRoom` too, with an archive behind it; at 0f3dc7a0 that seed was reported for released data. Lending the reserve risks refusing the instrument's data if the link onward then ends,
  since the copy could not be deleted. That is the choice of [the relay](raw-data-unsaved-beside-full-relay.md), where opening the room failed.
- **3002751096.** Seen: most witnesses restart every two to three hours, and are several hops of 24 minutes apart. The term's number passes 160.
- **2000750200.** Seen: all the task's runs are recorded as failed or lost, each under another start, on three rovers. Three witnesses have voted to give it up. Its runs were not traced one by one.
- **3000750069.** Seen: the witnesses stand in a row that a letter crosses in 96 minutes, so a term takes 2.7 hours to open. Two open in the calm, each with more members, and a third is under way as it ends. The calm does not allow for the fleet's width.

## Copies that lack or stay at ca5e3d19

**Open.** A model traced these with the code frozen, and tried one fix. No check was changed, and no seed lost data.

| Cause | Seed | Looked at | At 8917a2ab |
| --- | --- | --- | --- |
| [A repair onto rovers pauses](#a-repair-onto-rovers-pauses) | 2345060043 | Traced | Fails, for another pack |
| [Two lost landers pass for a cut](#two-lost-landers-pass-for-a-cut) | 2035060510, 2035060205 | Traced | Not run |
| The same | 3035060179 | Its tokens and their times match | Not run |
| [An archive and a relay keep a pack for good](#an-archive-and-a-relay-keep-a-pack-for-good) | 3035060313 | Traced | Fails alike |
| The same | 3045060016 | Its pack's tokens and its links match | Fails, for another pack |
| The same | 3045060013 | Its pack's tokens and its links match | Passes, which may be only a shift |
| [Rescued data stays beside a full relay](#rescued-data-stays-beside-a-full-relay) | 3035060262 | Traced | Fails alike |
| The same, beside full landers | 2535060519 | Traced | Not run |
| [A relay keeps a pack for an absent archive](#a-relay-keeps-a-pack-for-an-absent-archive) | 3035060011 | Traced | Not run |

### A repair onto rovers pauses

Seed 2345060043 says that a pack "lacks its second copy after two losses". It has the swarm's tiny limits, and a `silence` of three hours. **Seen** on lander-1, which is left with seven rovers:

| Second | Event |
| --- | --- |
| 50,068 | Lander-2 and the archive are destroyed. They were the pack's keepers, and lander-1 has its third copy |
| 52,184 to 52,784 | Lander-1 takes new tokens for 761 packs |
| To 61,184 | It takes up to three more every 20 to 40 minutes |
| From 61,184 | The lost nodes are silent. It takes up to three every 62 seconds, in the order of their ids, and none twice |
| 82,468 | The check's nine hours end. Of the lander's 2,195 packs, 557 have had no turn |

**Read.** A repair wakes stowed packs a lot at a time, and `make_way` lets one go at once only if it is at rest. A pack that a rover now keeps is not, so each lot waits out its patience though it has been repaired.
That is 20 minutes while its keepers are only overdue, and one minute once they are silent or retired. A real lot has 1,000 packs or 20,000 items.

A user sees a slow repair over idle links, and a further loss in that time destroys what still waits. `status` counts those packs as having no third copy.

**Likely fix.** End a pack's turn once it is secure again. It must then stay out of the line until a lander or archive comes, or the line would spin.

**Test.** `known_issue_the_last_lander_repairs_onto_rovers_as_fast_before_a_retirement_as_after` has the real limits. Its 3,500 packs of 1 kB take 63 minutes from the first copy, or 4 if the lost landers are retired.
With one loss of two landers, and one rover, they took 73 and 4.

Lander-1 also answers 100,000 `Entrust` messages in the seed's last six hours, nearly all with `NotNow`. That was not traced.

### Two lost landers pass for a cut

This is the gravest of these faults: saved data stays on one disk for good, and `status` calls it protected.

Three seeds say that a pack "lacks its second copy after two losses". **Seen** in 2035060510, whose `silence` is 12 hours:

| Second | Event |
| --- | --- |
| 8,510 | Lander-1 and lander-3 keep the pack. Lander-2 stores it without a token |
| 12,322 | Both keepers are destroyed |
| From 55,302 | The `silence` is over, and lander-2 takes new tokens for other packs |
| 141,850 | It has never taken one for this pack, nor offered it to its two rovers. It reports no bytes without a third copy |

In 2035060205 and 3035060179 the survivor also has the pack as cache, and begins its repairs only after the `silence`. It goes round its other packs up to ten times, and takes no token for this one.

**Read.** A node is missed only while most of its circle is heard from. Here most of it is lost or dark, so the two become silent and never overdue.
Silence calls only on a node that keeps the pack anyway (`calls_on`), since a token would stop a cut-off rover from deleting its cache. So a third copy is never copied, and what the survivor keeps waits for the `silence`.

The counts leave out only overdue keepers, as [the promise](../../docs/promises.md#two-losses-at-once) says. `status` then prints "All data at rest has a third copy", and one more loss destroys saved data.
The node does count the packs as having a keeper that is out of contact. Retiring the lost nodes starts the repair at once.

**Fix, [since applied](known-two-lost-landers-pass-for-cut.md).** A patch lets silence call on a lander or archive too, if it covers both keepers. The first test below then passes, as do seeds 2035060205 and 2035060510.
Of the 826 tests of `sim`, 426 were run with it and pass. The rest were not, nor was 3035060179. A lander that is only cut off would then keep its third copies and copy them to rovers, and that cost was not measured.

The patch does not correct `status` before the `silence` ends. That should list a keeper of which there is no fresh news among those that it does not count.

**Tests.** In `known_issue_a_third_copy_is_copied_once_both_keepers_are_silent`, one copy is left after seven sols, and both counts are zero.
In `known_issue_two_lost_landers_are_missed_though_only_the_third_met_them` the survivor is a keeper. In a larger such case, the counts were zero for 48 hours, and the repair then took 4 minutes.

### An archive and a relay keep a pack for good

These seeds say that a pack "lacks a third copy". **Seen** in 3035060313: a dataset is put on the archive at 19,867 s, and relay-1 takes the second copy. From 20,467 s the relay meets only a rover.
The archive meets lander-2 for 19 hours, and sends it nothing of that pack.

In 3045060013 and 3045060016, a rover's pack gets tokens on the archive and on a relay that meets only a rover. No traced node takes a later token, and no lander stores it.

**Read.** Only what rests on two landers or archives gets a third copy, so a lander must first take the relay's place. `duty` has the relay ask a lander that it meets, and has a lander that keeps the pack ask its equal.
No rule has an archive ask a lander, or a relay ask a rover. Letters play no part: the test has none, and 8917a2ab is older than the change to third copies in a416dabc.

The data is saved, and outlives one loss. Losing both the archive and the relay can destroy it. `status` counts it as "not on two landers or archives".

**Likely fix.** Widen the rule for "a relay that is off the way to an archive" to an archive that meets a lander. It must not send data back from Earth while the relay still meets a lander.

**Test.** `known_issue_what_an_archive_and_a_relay_keep_comes_to_rest` waits seven sols. One contact of the relay with a lander then mends it.

### A relay keeps a pack for an absent archive

Seed 3035060011 says that a pack "lacks a third copy". **Seen:** lander-3 and the archive keep it, and the archive goes dark at 184,828 s. At 187,640 s relay-2, which had met the archive, takes its place.
That is still so 35 hours later. Lander-1 has the pack as cache, and lander-2 never gets it, though the three landers meet.

**Read.** A lander asks its equal to relieve a relay only if the relay is further from an archive than it is itself. This one still counts as nearer.
The data is saved, and `status` counts it as "not on two landers or archives". Losing the lander and the relay can destroy it.

**Likely fix.** Relieve the relay once the archive is silent.

**Test.** `known_issue_what_a_relay_keeps_for_an_absent_archive_gets_a_third_copy` waits seven sols.

### Rescued data stays beside a full relay

Seed 3035060262 says that `raw/0/1/note-2/1` "was deleted on release, and is on rover-1". Its fleet has four rovers and two relays, and it fails as [3002750095](#seeds-that-failed-at-0f3dc7a0-or-be076b66) did. **Seen:**

| Second | Event |
| --- | --- |
| 40,951 to 54,777 | Rover-1 and the relays take ever higher tokens for the released pack, up to rover-1's 97. Why was not traced |
| 54,960 | Relay-1, which is 24 minutes from rover-1, deletes its copy |
| 56,405 | Five seconds after the letter that relay-1 wrote then, rover-1 moves the dataset to a new pack. Rover-4 does the same |
| 57,845 | Relay-1 stores rover-1's new pack |
| To the end | Relay-2 holds 243 of its 400 MB, offers no room but for repairs, and never stores it |

Seed 2535060519 has three small landers and no relay. Lander-2 deletes its copy at 118,234 s, just before rover-2 takes a higher token, and the rover moves the frame to a new pack at 118,372 s.
Lander-3 stores that. The other two end with 7 and 8 MB of room, and the frame has 40.

**Read.** The mark's tokens do not outrank the rover's, so promise 2 forbids it to delete, and it rescues the data. The new pack can go only once two nodes that are not rovers keep it.
A user sees released data take room on rovers. Nothing is lost, and no answer is wrong.

**Likely fix.** Let a relay lend its room for repairs to released data, which it would delete after two sweeps.

**Test.** `known_issue_released_data_that_a_rover_rescues_goes_though_one_relay_is_full`. A wipe gives its rover the higher token. With a frame small enough to fit on both relays, the new pack went within a minute.
