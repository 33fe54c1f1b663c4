# A node moved its store off a new disk

**Found by.** A tester that is a model, on real nodes, before 0.8.0 was released.

**How it showed.** A store was copied with rsync to a folder of a new disk, and brought up to date after a restart. With that folder bound in place of the old disk, the node went to `spare-data/` and abstained for good.

**Cause.** Such a folder looks like a bare mount point in a container. A store there counted as an operator's only if its `FORMAT` file was born since the last start, and rsync leaves that file alone.

**Fix.** A store that has [the stamp of the node's last start](moved-node-abstains-for-good.md) is an operator's too. Only a new process asks, so that a running node never enters a copy that is still being made.

**Test.** `a_store_that_was_brought_up_to_date_in_a_folder_of_a_new_disk_is_used_there` in crates/corvid/tests/mounts/states.rs failed before.

**Cost.** None. An empty folder or an older copy still passes for bare, until `keys/mount` is deleted.

**What lost.** Taking any store there for the disk. In a container, a node would then run on an old store beneath a disk that is away, and tell nobody.
