# A dead disk behind an automount kept a node down for 16 minutes

**Found by.** A tester that is a model, on real nodes.

**How it showed.** Each look at the data folder waited for systemd's device timeout, and a start looked 11 times.

**Cause.** `statx` and `realpath` set off the automount, and any lookup waits while one is under way.

**Fix.** The node tells from the list of mounts that only an automount is there, and resolves links without entering it. One thread tries the path, once in 90 s.

**Test.** tests/bugs/automount-keeps-node-down, under systemd in QEMU, and `only_a_mount_that_leads_elsewhere_is_a_layer` in crates/daemon/src/mount/table.rs.

**Cost.** A disk that comes back is mounted up to 90 s later.
