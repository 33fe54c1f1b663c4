# An upgraded node took its own folder for a bare mount point

**Found by.** A tester that is a model, on real nodes, before 0.8.0 was released.

**How it showed.** A node of 0.7.0 had its data in a plain folder of `ReadWritePaths`. Under the new unit it moved its store to `spare-data/`, and abstained while it waited for a disk that never was.

**Cause.** 0.7.0 had noted systemd's bind as a disk. Such a note was overruled only in two cases: if the folder was still bound, or lay on a disk apart.

**Fix.** One rule replaces both. 0.7.0 moved a store off a bare mount point, so a store in the folder is the one in use, unless the noted disk was apart from the keys and the folder is not.

**Test.** `a_folder_that_an_earlier_release_noted_as_a_disk_keeps_its_store` in crates/corvid/tests/mounts/states.rs failed before.

**Cost.** Take a node of 0.7.0 that has an old store beneath its disk, which it could not see. If the disk is away at its first start on 0.8.0, and the mounts do not tell, it runs on that old store until the disk comes. Then it merges the two, or reports the covered one.
