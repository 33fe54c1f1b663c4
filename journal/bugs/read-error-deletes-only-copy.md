# A passing read error deleted the only copy

**Found by.** A tester that is a model (custody), on real nodes.

**How it showed.** Reads failed with EIO for 0.3 s, and a cut-off rover deleted a raw dataset whose blocks were
intact.

**Cause.** The store reported EIO as a mismatch. The engine tried once more within milliseconds, and gave up what it
could not read.

**Fix.** `Source::judge` tells wrong from unreadable, and `daemon/src/rot.rs` acts on it. Without two
acknowledgments, an unreadable pack is kept and tried again, after a minute at first. After ten minutes its readable
items are copied out, so that they can travel. The pack is then deleted only if another keeper is known, so the last
copy never is.

A repair of the database had the same mistake. I first had it restore what it could not read, and the power-cut
test `a_repair_restores_no_pack_whose_bytes_failed_to_sync` failed: bytes whose write failed are unreadable too,
and the node would have vouched for them. A pack of which nothing can be read is now neither restored nor freed,
and each later start tries it again.

**Options that lost, and where else I looked.** Making EIO a plain error lost: a keeper never has two
acknowledgments, so a sector that stays bad would leave saved data with one readable copy for good. Retracting the
token at once and keeping the bytes needs a new state in the core. So the node's token stands for those ten minutes,
as it does for rot that nobody has read yet. The ten minutes begin again at a restart.

**Test.** `an_unreadable_last_copy_is_kept_and_its_neighbours_travel` and
`a_copy_that_stays_unreadable_is_fetched_again` in `corvid/tests/storage.rs`. They get EIO without root, from a link
to `/proc/self/mem`.

**Cost.** A copy on a sector that stays bad is replaced after about a quarter of an hour, not at once. A last copy
that never becomes readable keeps its room.
