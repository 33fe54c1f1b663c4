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
