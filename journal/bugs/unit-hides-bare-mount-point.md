# A node under the unit confirmed puts on a bare mount point

**Found by.** A tester that is a model, on real nodes.

**How it showed.** systemd bound the bare mount point to itself. The node made a new store there, and the returning disk hid its puts.

**Cause.** Such a bind was known only if it lay on the file system of the keys.

**Fix.** `mount/table.rs` reads the kernel's list of mounts, in which a mount that leads a path to where it led anyway is no disk. In a container the mount beneath is not listed. There a mount is bare if it shows a folder further down in its file system than the disk's mount did.

**Test.** `a_bare_mount_point_that_is_bound_to_itself_is_no_disk` in crates/corvid/tests/mounts/states.rs failed before.

**Cost.** A folder of a new disk that is bound in place of a whole old disk passes for bare, unless it has [a current copy of the store](store-moved-off-new-disk.md) or `keys/mount` is deleted. The node says that it runs on its spare store.
