# A bad sector under a last copy blocked its task and a repeated put for good

**Found by.** A tester that is a model (u2), on real nodes, with a loop device that gave `EIO`.

**How it showed.** A result that was not yet saved stayed `local`, and its node never ran the task again. A user who
still had a raw file and put it again was told to try later, for ever.

**Cause.** A node of 0.4.0 never deletes a last copy that the disk
refuses to read. Nothing else could replace it, and the node went on counting it as here.

**Fix.** `Store::mend` gives an item a new place with the same bytes, and keeps its pack. A node does that once it has
those bytes, from a put or in another pack. After ten minutes it stops counting on an unreadable result that was never
saved, so the task runs again. If that pack becomes readable or is mended, its items move to a new one.

**Options that lost, and where else I looked.** Deleting the pack would give up bytes that are not known to be wrong.
Setting raw data aside too would drop it from the node's answers, and free its name for other bytes. Not fixed: a
sound raw dataset that was copied out of such a pack and saved is still listed as unsaved on that node until the pack
is mended, since `recency` lets the stuck pack speak for it. The tester saw that once.

**Test.** `corvid/tests/bad_sectors.rs`, which failed before, and `a_mended_pack_is_whole_and_outlives_the_database`
in `store/tests/store/moves.rs`. `an_unreadable_last_copy_is_kept_and_its_neighbours_travel` asserted that the put is
refused, which was the bug. It now asserts that a put of other bytes is.

**Cost.** A rerun with other bytes is flagged as a mismatch, since the first result's manifest is still there.
