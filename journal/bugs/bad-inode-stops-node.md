# One bad inode stopped a node for good

**Found by.** A tester that is a model, on the real programs.

**How it showed.** After one bit flipped in the inode of a file in `bytes/`, every start failed with "Bad message",
and `fsck` exited 2.

**Cause.** `heap::list` failed on a file that it could not `stat`. A repair would have failed on opening it too.

**Fix.** Such a file counts as endless, so its number stays taken and its packs are unreadable and not missing. A
repair that cannot open a file frees no bytes at all, and the next start repairs again, since the file may hold the
only backups of packs in other files.

**Options that lost, and where else I looked.** Leaving the file out of the list would make its packs lost, and delete
a last copy for an error that may pass.

**A second fix.** Ext4 fails the lookup of such a file, so its name can be neither removed nor renamed over. `FORMAT`, `commits` and
`reserve` now go by a spare name for as long as the lookup fails (`directory::small_file`). If `e2fsck` brings back the old `commits`,
its count is only too low, and that start sets it again.

**Still open.** A bad inode of the database or a folder stops the node until `e2fsck` has run. Nothing is deleted meanwhile. I did not give
them spare names. The node would go on without its records or without all its bytes, though they are sound and `e2fsck` can
bring them back. After that there would be two databases, each with records that the other lacks.

**Test.** `a_pack_with_a_bad_inode_is_reported_as_unreadable_and_stops_no_start` and
`a_repair_frees_nothing_that_a_file_with_a_bad_inode_may_hold_or_name` in `store/tests/store/unreadable.rs`.
`a_small_file_with_a_bad_inode_goes_by_another_name_until_that_is_mended` failed before the second fix.
`a_bad_inode_of_the_database_stops_no_start` is expected to fail.

**Cost.** A store with both a bad inode and other damage is repaired at every start, and keeps what crashes left
unclaimed, until `e2fsck` has run.
