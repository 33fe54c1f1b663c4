# The unit started a node on the old folder beneath its disk

**Found by.** A tester that is a model, under real systemd, before 0.8.0 was released.

**How it showed.** A node's whole folder had been copied to a disk, which was mounted over it. The mount failed once. The node confirmed a put in the old folder, which the disk then hid, and said nothing.

**Cause.** [An earlier fix](unit-gives-up-on-late-disk.md) dropped `RequiresMountsFor`, and assumed that a node without its disk has no folder. The old folder knows of no disk, so only systemd can tell.

**Fix.** An `ExecStartPre` fails while a mount on the way to `/var/lib/corvid` has a unit file or a line in fstab, and is not active. Those are the mounts that `RequiresMountsFor` took, but `Restart` applies to this failure.

**Test.** tests/bugs/unit-runs-on-folder-beneath-disk boots the unit under systemd in QEMU, and failed before. `the_shipped_unit_starts_no_node_beneath_its_folder_s_disk` in crates/corvid/tests/mounts/states.rs runs the check against a stand-in for `systemctl`.

**Cost.** The check runs as root. `systemctl start` reports a failure while the disk is away, though the node starts once it is there.
