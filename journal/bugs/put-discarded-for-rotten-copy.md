# A put was thrown away in favour of a rotten copy

**Found by.** A tester that is a model (custody), on real nodes.

**How it showed.** An operator put a file again whose only copy had rotted. The put exited 0, and the dataset was
later on no node.

**Cause.** The core discards a put whose hash is in a stored manifest, and nothing read the stored bytes.

**Fix.** `daemon/src/putting.rs` holds such a put back, reads the stored copy off the engine's thread, and offers
the put again. A failed read has by then had the pack salvaged and deleted, so the put is stored as new. If the bad
copy is still there, because it is unreadable or the disk is too full to salvage it, the put is refused as
`damaged`.

**Options that lost, and where else I looked.** Always storing the bytes again would double the data on every retry
of a client. Reading on the engine would freeze the node for a large dataset. Asking before every put would cost all
puts a trip to the engine; this way only repeats pay. Single puts and batches share the path.

**Test.** `a_put_replaces_a_copy_that_has_rotted` in `corvid/tests/storage.rs`, and the refusal in
`an_unreadable_last_copy_is_kept_and_its_neighbours_travel`.

**Cost.** A repeated put reads the stored copy once.
