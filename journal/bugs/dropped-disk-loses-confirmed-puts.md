# A node whose data disk dropped out made a new store on the bare mount point

A tester that is a model found it on real nodes. The disk was away for ten seconds, and then hid the ten puts that the node had confirmed meanwhile.

**Cause.** After a failed commit the process starts the node again, and a start makes a store in any empty folder.

**Fix.** The process remembers the mount point above its data folder. While nothing is mounted there, it opens no store and answers `unavailable`.
It takes any disk that is mounted there, also an empty one.

**Test.** `a_node_whose_data_disk_drops_out_waits_for_it` in crates/corvid/tests/mounts.rs, and [the script](../../tests/bugs/dropped-disk-loses-confirmed-puts/README).

**Wrong guess.** At first clients waited for the next start, as after any failed commit. The script's puts then hung.

A mount point was told only by its device, so a bind mount within one file system still hid 10 of 11 puts. And a node whose disk never returned did nothing.
[A spare store](../decisions/a-spare-store.md) ended both.
