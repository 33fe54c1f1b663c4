# systemd could not start a node while its data disk was away

**Found by.** A tester that is a model, on real nodes.

**How it showed.** With a folder of the disk in `ReadWritePaths`, as the manual advised, every start failed with status 226.

**Cause.** systemd refuses a path that is missing.

**Fix.** The unit names `/mnt`, `/media` and `/srv`, where disks are usually mounted, and the manual advises the folder above the mount point for any other.

**Test.** tests/bugs/unit-stays-down-without-outside-disk, under systemd in QEMU. It follows the manual, so it lost its drop-in.

**Cost.** The node's user may write in those three folders, as far as their modes allow.
