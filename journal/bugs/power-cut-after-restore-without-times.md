# A power cut soon after a restore in place that keeps no times can lose what was restored, though a put has confirmed it since

A model found it, and [its script](../../tests/bugs/power-cut-after-restore-without-times/README) shows it on real nodes.

**Cause,** by reading. `handling` in store/src/tally.rs sees no restore, so nothing is synced. 0.5.0 does it too.

**Fix.** Every start syncs the store, whatever its times say. It syncs each file, or the whole file system if there are over 1,024 and no restore shows.
A first try was undone because two tests stand in for an unreadable file by one whose `fsync` gives `EINVAL`. Such a file has nothing to lose, so just that error is ignored.

**Test.** `nor_does_one_after_a_restore_that_leaves_no_sign` failed before. It needs root.

**Cost.** Up to 1,024 more syncs at a start. A larger store's start waits for other programs' writes to its file system. Neither was timed.
