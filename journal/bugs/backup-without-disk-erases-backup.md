# The guide's backup erased the only backup of a lost disk

**Found by.** A tester that is a model, on real nodes.

**How it showed.** A lander ran on its spare store. That night the guide's `rsync --delete` mirrored the empty mount point over the backup, which went from 21 datasets to none.

**Cause.** The procedure wrote into the one backup, and checked afterwards. Nothing but the log told of a spare store.

**Fix.** It copies into a new folder, which takes the name only if `fsck` passes. No backup is deleted, since a store that was just wiped passes too. They share unchanged files. `nodes`, the metrics and an alert tell of a spare store.

**Test.** tests/bugs/backup-without-disk-erases-backup runs the guide's own commands, and showed the bug before.

**Cost.** The operator deletes old backups. The first pass reads both copies, while the node runs. What is on a spare store is not backed up.
