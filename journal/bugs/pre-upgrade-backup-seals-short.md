# A backup from before the upgrade made a seal short

A tester that is a model found it on real nodes. It was a hole in [the rule for seals](../decisions/seals-wait-for-evidence.md).

**How it showed.** A rover's `data/` and `keys/` were restored from a backup taken under 0.5.0. Beside a team-mate, `seal` listed one frame of four.

**Cause.** The restored list passed for one at its first upgrade, and such a list ignored news of starts that it lacked.

**Fix.** Only starts of format 1.7 have a generation, and each lists itself. So news of an unlisted one shows a gap. So does an earlier list whose file was born after its last write, as a copy with its times is.

**Test.** `a_seal_waits_after_a_backup_from_before_the_upgrade_is_restored_with_its_list` in crates/core/tests/nodes/names/book.rs, and `a_list_of_an_earlier_release_has_a_gap_if_it_is_younger_than_its_contents` in crates/store/tests/store/book.rs. Both failed before the fix.

**A second fix.** A developer that is a model read three more ways in: a restore over the old files, a copy without its times, and a backup of 0.4.0, which has no list.
An earlier list now has a gap if an anchor lies beside it, or if the store's count of commits has not been written since its file was made.
`a_list_of_an_earlier_release_has_a_gap_if_it_was_restored_over_a_later_one` and `the_list_that_begins_on_a_copy_of_an_earlier_store_has_a_gap` failed without that.
The test of a used fleet of 0.5.0 copies its stores, and so was taken for a restore. It now gives that file the times of a store that ran in place.

**Cost.** If `keys/` or `data/` was copied just before the upgrade, the next seal waits for every node.

**Open.** Take a rover that stops on 0.5.0 and is upgraded a day later. Take another that is upgraded at once, gives a frame to a node that then leaves, and is rolled back to a snapshot a day later.
Both have the same bytes and file times, and hear the same from their peers. So either the first waits for absent nodes, against promise 4, or the second seals short.
A copy without times that takes over 20 ms for that one small file passes too. `a_seal_waits_after_a_restore_that_passes_for_the_upgrade` is expected to fail.
A seal [with its count](../decisions/seals-wait-for-evidence.md#a-count-ends-both-the-wait-and-the-doubt) is refused in the second history, and not in the first.
