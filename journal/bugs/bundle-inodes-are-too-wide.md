# A bundle's inode numbers did not fit 32 bits, or a float

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/bundle-inodes-are-too-wide/README) tells how it showed.

**Cause.** With `xino`, an overlay puts the number of a layer's file system in the top bits. Number 0 is kept for the upper layer, and a bundle had none.

**Fix.** The overlay gets an empty upper layer on the bundle's own disk, so files keep their real numbers. Only a subfolder of the overlay is shown, which lets the warden remove that layer at once. Folders in memory are bounded at 15 TiB, so that `statfs` fits too.

**Options that lost.** Without `xino`, or with a mount for each file, [files lie on another device than their folders](bundle-files-on-another-device.md). An overlay of an overlay gives folders numbers that can equal those of files. Data-only layers need root or Linux 6.16. A copy in memory would cost a large bundle's size for each slot.

**Test.** `tries::a_bundle_is_a_plain_folder_whose_numbers_fit_32_bits` in crates/runner/tests/tasks, which failed before. It failed at the link first. It checks the numbers, and runs no 32-bit program, since the machine had no such C library.

**Cost.** A bundle lists sorted only if the node can write beside it, on a file system that can be an upper layer. NFS and FAT cannot, and there it lists as by hand. A warden that is killed in those milliseconds leaves an empty folder in `bundles/`.
