# systemd never started a node whose folder was mounted late

**Found by.** A tester that is a model, on real nodes.

**How it showed.** The mount of /var/lib/corvid failed once, and succeeded five seconds later. The service stayed inactive.

**Cause.** `RequiresMountsFor`. A start that fails for a dependency runs no process, so `Restart` does not apply.

**Fix.** The unit only wants its mounts. A node without its folder exits, and systemd starts it again every 2 s. That overlooked [a copy of the folder beneath the disk](unit-runs-on-folder-beneath-disk.md).

**Test.** tests/bugs/unit-gives-up-on-late-disk boots the unit under systemd in QEMU.

**Cost.** Operators must install the unit again.
