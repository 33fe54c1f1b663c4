# The unit did not let a node see beneath a disk outside its folder

**Found by.** A tester that is a model, on real nodes.

**How it showed.** `data/` was a link to /mnt/disk, and that disk was first mounted while the node was down. A confirmed put stayed beneath it.

**Cause.** The unit showed only /var/lib/corvid without its mounts.

**Fix.** It shows each folder in which the node may write. The node finds these views in the list of mounts, so `CORVID_BENEATH` is gone.

**The option that lost.** One view of the whole root would undo `ProtectSystem`, or be read-only, so that the store could not be removed after its merge.

**Test.** tests/bugs/unit-misses-store-behind-link makes the unit's views by hand, so it has changed with the unit. crates/corvid/tests/mounts.rs requires a view for each writable folder.

**Cost.** A folder elsewhere needs a `BindPaths` line. Without it the node reports a covered store.
