# `nodes` left records out of a disk's use (K22)

**Found by.** A tester that is a model (clients), on real nodes.

**How it showed.** `nodes` showed 73%, and once 17%, for a disk that was full.

**Cause.** A node reported its datasets' bytes alone. The database, the reserve and the backup manifests count toward
`storage` too.

**Fix.** A node also reports `record_bytes`, and `nodes` and the console show the sum. A first design added them to
`used_bytes`. That would have changed a documented field, and widened the history check's excuse for a dropped pin. The
profile has both figures in the one number that it had, so old disks read as before. It costs a few bytes in each status
message and profile. A file system that has less room than `storage` still does not show in this column.

**Test.** `a_nodes_use_of_its_disk_counts_its_records` in crates/corvid/tests/storage.rs. Its first form, which was
expected to fail, asked for the records in `used_bytes`. It now asks for the same bytes in `record_bytes`, and for them
in the command's table. That rejected only "0 B" at first. It now puts 3 MB, and asks for the sum of both figures.
