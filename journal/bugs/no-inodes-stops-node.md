# no-inodes-stops-node

Closed by [starting without a free inode](starting-without-inodes.md).

**Found by** a tester that is a model, on real nodes.

**How it showed.** A rover was stopped cleanly, and something else used up the inodes of its file system. It did not start again, so its only copy of a dataset never left.

**Cause.** A clean stop deletes SQLite's log and its index, and a start must create them. The reserve held bytes and no inode.

**Fix.** The store holds four empty files. A start deletes them first, and in the end makes as many again as it can.

`fsck` exited 2 on a stopped store for the same reason, also with no bytes free. It now reads such a store as it does a read-only one, which
`a_stopped_store_on_a_full_disk_can_be_inspected` shows. That failed before.

**The option that lost.** Keeping the log at a stop. A stopped store's `records.db` would no longer be whole by itself.

**Test.** `a_store_with_no_inode_left_starts_and_commits` in crates/store/tests/store/full_disk.rs failed before. The tester's script passes.

**Cost.** Four inodes. They last for two starts if others take every inode that a stop frees, and a store of 0.3.0 has none until its first start.
