# A restored checkpoint confirmed its own run

**How it showed.** A tester that is a model found it on real nodes. After a restore from a backup, the second run resumed the first run's
checkpoint, and 11 was accepted for 30.

**Cause.** Only the deletion of the file kept two runs apart.

**Fix.** A checkpoint's hash covers its file's time of birth, or its inode where there is none. So a copy is void.

**Test.** `one_from_a_backup_is_not_resumed` in crates/runner/tests/tasks, seen to fail without the fix.

**Cost.** Tasks begin afresh after a node's data has been copied. A snapshot of the whole disk, or a backup by hard links, still passes for
the original.

**Open.** `checkpoints::known_issue_one_from_a_snapshot_is_resumed` shows it. To begin every second run afresh was argued, and is not enough: a restored node need not know that the first run ended, and takes its own for the first.
Nothing on its disk differs from a plain shutdown. So a result would have to name the run whose checkpoint it went on from, which changes the ledger. That was not built.
