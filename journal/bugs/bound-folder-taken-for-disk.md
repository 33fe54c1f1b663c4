# A node left a disk that was mounted all along

**Found by.** A tester that is a model, on real nodes.

**How it showed.** A data folder had been in `ReadWritePaths`. Started without that bind, the node moved its whole store beside its keys.

**Cause.** It had noted systemd's bind as its disk's mount point.

**Fix.** A folder that is bound to itself is no disk. The note also has the folder's inode and time of birth, so the folder in which the node last ran is never taken for bare.

**Test.** `nor_is_a_folder_on_the_disk_that_is` in crates/corvid/tests/mounts/states.rs failed before.

**Cost.** None.
