# A bad sector under a last copy blocked its task and a repeated put for good

What was open here is closed by [births](../decisions/a-put-keeps-its-id.md).

**Found by.** A tester that is a model (u2), on real nodes, with a loop device that gave `EIO`.

**How it showed.** A result that was not yet saved stayed `local`, and its node never ran the task again. A user who
still had a raw file and put it again was told to try later, for ever.

**Cause.** A node of 0.4.0 never deletes a last copy that the disk
refuses to read. Nothing else could replace it, and the node went on counting it as here.

**Fix.** `Store::mend` gives an item a new place with the same bytes, and keeps its pack. A node does that once it has
those bytes, from a put or in another pack. After ten minutes it stops counting on an unreadable result that was never
saved, so the task runs again. If that pack becomes readable or is mended, its items move to a new one.

**Options that lost, and where else I looked.** Deleting the pack would give up bytes that are not known to be wrong.
Setting raw data aside too would drop it from the node's answers, and free its name for other bytes.

**Test.** `corvid/tests/bad_sectors.rs`, which failed before, and `a_mended_pack_is_whole_and_outlives_the_database`
in `store/tests/store/moves.rs`. `an_unreadable_last_copy_is_kept_and_its_neighbours_travel` asserted that the put is
refused, which was the bug. It now asserts that a put of other bytes is.

**Cost.** A rerun with other bytes is flagged as a mismatch, since the first result's manifest is still there.

## Saved data was listed as unsaved

The same tester saw once that a sound raw dataset, which had been copied out of such a pack and saved, was still listed as unsaved on that node.

**Cause.** An unsaved pack of the node's own spoke for the name, since it might be a put that came after a release. The stuck pack is never saved.

**Fix.** It no longer speaks if the node is sure to have stored the item again since, and no known release covers that copy. A repeated put
no longer rests on such a pack either, or it would be called saved on the word of a copy that is older than the put.

**Test.** `what_is_moved_out_of_an_unreadable_pack_is_saved_with_its_new_one` and `a_put_is_not_saved_on_the_word_of_a_copy_that_was_moved_before_it`
in `core/tests/nodes/puts.rs`. Both failed before. The case was not run again on a real bad sector.

**What is left.** Starts have no order. So if the two packs are of different starts, and the node starts again, it lists the dataset as unsaved
until the pack is mended. It also does once it has evicted the new copy. Both errors are on the safe side.
The node's list of departed names has the new pack's id, but not its priority, and so cannot show that it is later than the stuck one. To trust it could call a repeated put saved on the word of an older copy, which is worse.
`known_issues::what_is_moved_out_of_an_unreadable_pack_stays_saved_when_its_new_one_leaves` in the same file is expected to fail.
