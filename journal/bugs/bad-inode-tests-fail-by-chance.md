# The tests of bad inodes failed beside other fleets

**Found by** a developer that is a model, by repeating the tests on a busy machine.

**How it showed.** In about half of the runs, `debugfs` did not find a file that the test had just written to its ext4 image.

**Cause.** The tests took `umount` to end the file system. But a mount namespace that any process makes gets a copy of each mount, and
every warden makes one. So the file system lived on, and had not written its image. Holding one such namespace open shows it every time.

**Fix.** `Device::unmount` removes the folder of the mount, which ends its copies, and waits until no loop device has the image.
The product and the tests' checks are unchanged.

**Elsewhere.** The test of power cuts twice ran out of room, as such copies kept its earlier images. The same fix covers it.

**A first try.** Removing the folder alone left 1 failure in 16 runs. A namespace that is just ending probably lets go of its copy a moment later.

**Test.** The store's tests that need root, repeated beside the runner's tests.

**Cost.** None.
