# scrub-reads-the-cache

**Found by** a model, [reading the manual's limits](limits-of-the-manual.md). It was not shown on real nodes.

**How it would show.** A pack rots on the disk while it is cached. The scrub finds it sound, and keeps it cached, so it goes on counting as one of two copies.

**Cause.** The scrub read as any reader does.

**Fix.** It drops a pack from the page cache before it reads it. Linux drops only whole folios, so the range is widened to multiples of 2 MiB.

**Options that lost, and where else I looked.** `O_DIRECT` needs aligned reads, and not every file system has it. Bytes that are not yet written
to the disk stay cached, and are checked there in the next pass.

**Test.** `a_pack_that_is_cached_is_read_from_the_disk` in `crates/daemon/src/scrub.rs` counts the bytes that come from the disk.

**Cost.** The scrub now uses the disk on a store that fits in memory, at up to its usual pace. A reader may find up to 2 MiB on each side of a pack
no longer cached; not measured.
