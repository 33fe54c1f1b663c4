# A node acknowledged bytes that it wrote to a deleted file

**Found by.** A tester that is a model (custody), on real nodes.

**How it showed.** A lander's shared file was deleted while it ran. It acknowledged ten more datasets, which went
with the rover.

**Cause.** The heap keeps that file open, and writes and syncs succeed in a file with no name.

**Fix.** After each sync, the file's path must still lead to the same inode. If not, the sync fails, and the node
starts again from its disk, which names the missing packs and begins a new file. Files that the heap has itself
freed are exempt, since a sync can race with the deletion of its pack.

**Options that lost, and where else I looked.** The link count misses a file that was moved. A new shared file after
a failed read would need a read to come first. `records.db` and its log had the same mistake, and each commit now
checks that both are still there.

**Test.** `nothing_is_committed_to_a_file_that_has_been_deleted` and `a_file_that_the_store_has_freed_fails_no_sync`
in `store/tests/store/lived.rs`.

**Cost.** Two `stat` calls for each sync and each commit.
