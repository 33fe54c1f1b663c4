# A power cut during `get` left empty files at their names

**Found by.** A tester that is a model, on real nodes.

**How it showed.** After a cut in `get --prefix`, all 30 files had 0 bytes, and the next `get` refused to
replace them.

**Cause.** Drafts were renamed into place unsynced, and synced only at the command's end. ext4 commits names
long before data.

**Fix.** `planner/drafts.rs` writes a batch's drafts in a scratch folder, syncs once, and then renames them. A
lone file gets an fsync, and anything else a `syncfs`. The sync at the end stays, for the names.

**Options that lost, and where else I looked.** An fsync for each file costs a flush for each of a plan's
results. Single files and folders had the same flaw, over a shorter time.

**Test.** `writing::nothing_gets_its_name_before_it_is_synced_and_the_next_get_clears_up` kills the command at
its first sync, and finds no name.

**Cost.** One more sync for each batch of 8 MiB and each larger dataset.
