# raw-clash-hidden-by-release

Closed by [the book of names](../decisions/book-of-names.md).

**Found by** a model that [read the manual's limits](limits-of-the-manual.md) against the code, and shown on real nodes. It is in 0.3.0 too.

**How it showed.** Two rovers put other bytes under one name while they were apart. A task read the first, which was released before the second came in.
Nothing was flagged: `get` gave the second bytes, and the accepted result was built on the first.

**Cause.** A pack's roll was published only if a rival was on the same shelf or in another roll, and a lander kept nothing of the raw data that it deleted.

**Fix.** A lander or archive that deletes a released pack keeps its roll on its own disk (`names/remains`), for as long as it keeps the fingerprints of results. It publishes
the roll if other bytes come under one of the names, if another roll binds one, or if another node's stems call for it. Meanwhile it refuses a put of other bytes.
The same mistake hid a clash between released raw data and a task's later result.

**Tests.** `raw_data_is_compared_with_raw_data_that_has_been_released`, `raw_data_is_compared_with_what_other_landers_have_released` and
`a_result_is_compared_with_raw_data_that_has_been_released` in crates/core/tests/nodes/names/released.rs.

**Options that lost.** Short hashes of the names would take half the memory, but a roll needs the names, and the node with the shorter stem must publish its own.

**Cost.** By arithmetic, about 70 bytes of memory for each released item, for about five sols, and for as long as any node is neither heard of nor retired. At 120,000 items a sol
that is 28 MB on each of three landers, and 6 MB more a sol while a dead node is not retired. A new record in disk format 1.5.

**What is left.** Other bytes that are put once every node has been in touch for four sols after the release meet nothing, unless they are put on the same node. Nor does a repair copy
these rolls, so a clash can be missed if the one keeper that the two packs would have had in common has lost its disk. To keep every name for good would cost a lander 2 GB of memory a year, or an index on its disk.
`known_issues::a_name_that_is_used_again_long_after_its_release_is_refused_or_flagged` is expected to fail.

**Two attempts at that, neither kept.** To tell any later bytes from the first, a node must keep something of every released name for good, so no fix has a bounded cost.

- *Never dropping the remains* makes that test pass. It also fails the check that they leave the disk, and costs the 2 GB a year above. Packed tightly, with the names gone, it would still be 350 MB.
- *A row on the disk for each name*, looked up by its key, keeps the memory flat. A model of the store's table with 2.4 million such rows, which is 30 sols of one lander, took 276 MB. SQLite's
  integrity check, which every start runs, took 8.6 s of processor time on it. So after a year each restart would cost a lander a whole contact, and a repair would hold all those rows in memory.

Both would undo what a release is for, in every fleet, to flag a name that two nodes use sols apart. An index in a file of its own, which a start need not read, is left to try.
