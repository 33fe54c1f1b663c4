# A large plan stopped a node's letters for good

**How it showed.** A tester that is a model submitted a plan of 19 MB, compressed, on a node that has only letters. Neither it nor any later order arrived, and the node wrote the same state again without end.

**Cause.** Each kind of shard had a guess of its size, and a part of 64 kB was guessed at 200 bytes. Sessions take parts out first, but letters do not. So one message passed 16 MiB, which its reader refuses.

**Fix.** No kind guesses any more. A value's digest already needs its encoding, so the length is kept beside the digest, and parcels are cut by that. The table's column of sizes and ten functions behind it are gone.
That also ends the message of [repeated-puts-cut-rover-off-for-good](../../tests/bugs/repeated-puts-cut-rover-off-for-good/README), whose cells of a kilobyte were each guessed at 10 bytes.

**Cost.** 8 bytes of memory for each distinct cell.

**What is left.** One shard is never cut, so a single value of over 16 MiB would still stop a link. We know of no way to make one.

**Test.** `a_delta_is_cut_by_the_real_sizes_of_parts_and_cells` in crates/protocol/src/sync/tests/bulk.rs fails on 0.7.0.
