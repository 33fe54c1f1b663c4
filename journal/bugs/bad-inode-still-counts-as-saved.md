# A copy with a bad inode still counted as saved

**Found by.** A tester that is a model, on the real programs.

**How it showed.** One bit flipped in the ext4 inode of a keeper's pack file. Three scrubs later the node had logged
nothing, `get` failed there with "Bad message", and the other keeper still counted the copy.

**Cause.** Only `EIO` meant that the disk refuses bytes. `EBADMSG` passed for the process's own trouble, so the reader
reported no rot, and the scrub dropped the error.

**Fix.** `is_unreadable` also takes `EBADMSG` and `EUCLEAN`. The pack is then unreadable and not wrong: it is fetched
again if another node keeps it, and kept otherwise. The scrub logs any other error.

**Options that lost, and where else I looked.** Taking every error for rot would retract copies when the process runs
out of descriptors.

**Test.** `a_pack_with_a_bad_inode_is_reported_as_unreadable_and_stops_no_start` in `store/tests/store/unreadable.rs`,
on a real ext4.

**Cost.** None.
