# A mount that dropped for a moment made a rover delete sound frames

**Found by.** A tester that is a model, on real nodes.

**How it showed.** A data disk was unmounted and mounted again within half a second, while a client read one frame. The rover lost 10 of 30 confirmed, unsaved frames.

**Cause.** The store opened its files by path, and took "no such file" for rot. Only a commit asked whether the path still led to the store, and by then it did.

**Fix.** `heap::Folder` opens `bytes/` once, through the store's lock. Every read, write, listing, sync and deletion goes through it, also during a start and in `fsck`.
So bytes are given up only if the store's own were read. A commit now also fails if `bytes/` itself has been replaced, as by a copy.

**Options that lost.** Asking for the path's identity after a failed read leaves a gap between the two calls, and misses a read of another store's file of the same number.
A first patch moved only reads, and fell back to the path for a file that was missing. A sweep could then still punch holes in another store.

**Where else I looked.** SQLite resolves paths itself. A lookup that fails there stops the store, and deletes nothing.

**Test.** `a_store_whose_path_leads_elsewhere_for_a_moment_loses_nothing` and `a_store_whose_bytes_were_replaced_by_a_copy_commits_nothing` in crates/store/tests/store/surroundings.rs. Both failed before.

**Cost.** One more descriptor, and two more `stat` calls in each commit.
