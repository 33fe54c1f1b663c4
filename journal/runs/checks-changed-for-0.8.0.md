# Checks that were weakened for 0.8.0, and restored

Second readers, who are models, found these checks weaker than in 0.7.0. Most came from one change: the tests of repeats went from a lead of
48 hours to the default of seven sols, so the repeats that they looked at now existed from the submission. No restored check found a bug.

| check | what it requires again | the planted fault that failed it |
| --- | --- | --- |
| `a_standing_plan_goes_on_after_a_pause…` | The repeat after the pause runs on time | Repeats made after the first six hours begin two sols late |
| `a_home_that_is_cut_off…` | Both homes make one plan of sol 8 during the cut, and it runs once | The same |
| `two_homes_that_know_different_revisions…` | Each home makes and runs its own plan of sol 20, and one is accepted | The same |
| `coming_repeats_read_each_revision…` | Sols 21 and 22 are made after the revision, and read it | The same |
| `assert_the_other_twin_goes_on` | Sol 20 is made, long after the cancel has spread | No repeat is made after the first six hours |
| The model planners' `check_next_repeat` | There is always a next repeat, since the plan has no end | Wrong bytes are expected past 45 hours |
| `a_kind_can_ask_for_more_threads` | `NODE_OPTIONS` is the node's options, and then the kind's | The kind's value replaces the node's |
| `an_empty_outbox_without_room…` | A letter is put on a file system that is really full | `write_draft` writes without finding room |
| `the_shipped_unit_shows…` | The unit has a view of `/var/lib/corvid` itself | The unit's lines name another folder |

**Costs.** The model planners' 24 seeds take 8 minutes of processor time on a busy machine, up from 3. Their plan now repeats every 12 hours.
At 3 hours it passed too, but 48 repeats were made again after each revision, and one story cost six times as much as before. The outbox's test needs user namespaces.

**Not restored.** No test shows that [a retrial can be spent in minutes](../bugs/seeds-that-stall.md#a-retrial-is-spent-in-three-minutes), which is not fixed.
Its seed no longer meets it, and no other was sought. That test is now `the_seed_that_once_spent_a_retrial_in_minutes_ends_well`.

## A second reading, of the changes since 5a9f84ea

A model that wrote none of them read every change to an existing test, script, audit rule or promise. One had become weaker.

| change | finding |
| --- | --- |
| loads/power_cuts.py has homes fetch their results before it reads them | **Weaker, and narrowed.** It hid a result that never reached a home with room. Now only a home whose disk was filled may fetch, and the load prints how many results needed that. On such a home it still cannot tell a deleted result from one that never came |
| The checker of loads/evictions.py | Stricter. It reads every byte, not five, wants a copy both before and after, and has lost the excuse for late looks. That for unsaved copies is unchanged. A run that sees no deletion is broken |
| `why_names_no_pin_on_a_retired_node` | The behaviour was reversed, so that such a pin holds. The new test asks for both texts exactly. The audit has lost the matching excuse |
| `release_many` | It takes the maker, and its old callers pass the same one |
| The seal's known issue, and six others that now pass | Same steps and bounds. The seal's has one bound more |
| `rescued_data_goes_though_one_relay_is_full` | A known issue that is now shown if one of six seeds fails, its old one among them. To pass it needs all six, so it asks more of a fix |
| `pin_in_the_post` | The same for pins, with further cases for plans |
| Shorter leases for holders with steady links | The audit's floor and its check of claims are unchanged. A lease must still cover its lot |
| docs/promises.md | One limit is narrower, and one promise wider. A vanished holder may lose its work sooner, though not before its lease ends |
| The model of terms, and the tests of escrow, revisions and the runner | Only additions |

A later reading, up to b61a4341, found one more. The reader wrote the last row's change, which therefore has had no second reader.

| change | finding |
| --- | --- |
| `a_slow_rover_keeps_no_longer_a_queue_than_its_fast_peers` | Its bound became tighter, but **it lost its largest size. That is restored,** and passes with the tighter bound |
| Three tests of teams and slow scouts are gone, and a team's known issue is expected to fail again | All came with changes since 5a9f84ea that were undone. The three lie in those changes' patches, and the known issue is as it was |
| The script revised-repeat-misses-redo | It waits for the revision by name, since `wait --latest` refuses an outdated result. Its reads and verdict are unchanged |
| `some_seed_has_a_node_found_faulty` | It has [other seeds](seeds-of-0.8.0.md#the-seeds-that-gave-a-verdict), and still needs a verdict in one of three |

## A third reading, of the changes since b518101f

A model that wrote none of them read them, up to 4b51b030. Its own changes below have had no second reader. Every restored check passes, so none had hidden a bug.

| change | finding |
| --- | --- |
| Four tests of results that are held back for an unread plan | **Weaker, and restored.** They had moved to plans with gists, though small plans have none. They now play both |
| `a_retried_task_finishes_though_the_last_of_many_inputs…` | **It had lost its range of inputs,** which was written out. That is restored |
| The tests of missed redos | **Each map had got an hour more** to be accepted, which only sol 0 needs. One test had left out the correction that names a revised redo. Both are restored |
| `no_pause_counts_against_a_run…` | **It no longer failed if it found no working folder.** It does again |
| The script begun-correction-misses-redo | The new wait is sound, but **any refusal or note counted as right,** and the remedy was only printed. It now needs the redo's bytes, at once or after the refusal that names the redo and the revision that it advises. It fails on 5a9f84ea |
| `some_seed_has_a_node_found_faulty` | Still one verdict in three seeds, and it passes. They were picked for giving one, so it shows that the swarm can reach a verdict, and not how often |
| `slight_inputs_reach_a_rover…` | **Its bound rose from 40 inputs to 200, and stays so.** The fix lets them share the room for results. It now asks for four times as many, and also requires the two days |
| `nor_do_they_if_a_plan_begins_late` | A known issue that now passes, **but its late task need only have run, and not be saved.** The old line was never reached. The results exceed the landers' room, so this stays |
| The seed 2535150054 | Its test is gone, and three staged ones cover [its cause](../bugs/task-given-up-beside-saved-result.md). By that page the seed still fails the swarm's check of progress, which no test shows |
| A task that lacks one node's word | It fails after the `silence`, and not at its deadline. A new test needs it accepted if the word comes |
| Eight scripts, a kit, a load and three tests of the runner that told a node or a mount by its path | They look at the mounts. A task on a real node showed that the mounts do name it, and tell memory from disk |
| The property test of sync | Half its cases now have short lists, so it plays half as many at the real limits |
| The swarm's seeds with ballast | They end with other checks in place of the double loss. No seed that a test named before is among them |
| Known issues that now pass, and docs/promises.md | The same steps, and the same or tighter bounds. One limit is narrower |
