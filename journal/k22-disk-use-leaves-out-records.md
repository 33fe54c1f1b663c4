# `nodes` leaves records out of a disk's use (open)

**Found by.** A tester that is a model (clients), on real nodes.

**How it showed.** `nodes` showed 73%, and once 17%, for a disk that was full.

**Cause.** `Summary::gauges` and the profile in `transport/peers.rs` report the shelf's bytes alone. The database,
the reserve and the backup manifests count toward `storage` too.

**Not fixed.** The fix was designed and not written, for lack of time. Both places should add
`Disk::metadata_bytes`. That changes the documented meaning of the API's `used_bytes`, from which the history check
decides whether a pin may give way, so it would widen that excuse. `Gauges` and `NodeStatus` therefore also need
the records' share, for the check and the metric `corvid_used_bytes` to subtract. A second figure for far nodes
would need a new stored `Profile`.

**Test.** `known_issues::a_nodes_use_of_its_disk_counts_its_records` in `corvid/tests/storage.rs`, which is
expected to fail.
