# Backup manifests took a node past its `storage`

**Found by.** A tester that is a model (custody), on real nodes.

**How it showed.** A rover with 30 MB of storage and datasets of 200 bytes took 47 MB.

**Cause.** The node counted the items, the database and the reserve. It left out the backups, and freed bytes that
share a block with live ones.

**Fix.** `Committer::usage` adds both. The heap keeps a running total of such slack. It matters as much as the
backups do when puts come one at a time, since each leaves a freed open backup between two items.

**Options that lost, and where else I looked.** Measuring the blocks of `bytes/` would count an upload that is under
way as records, and the node would evict for it twice. It would also visit every file twice a second.

**Test.** `the_usage_covers_all_that_is_not_items` in `store/tests/store/lived.rs`, which compares the count with
the blocks in use, also after stowing and a restart.

**Cost.** A node with tiny datasets holds fewer of them in the same `storage`. `corvid_metadata_bytes` includes both
figures.
