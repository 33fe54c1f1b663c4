# A rover on its spare store let pinned data be deleted

**Found by.** A tester that is a model, on real nodes.

**How it showed.** A cut-off rover had confirmed a pin. Its disk was mounted late, so it met the fleet on its spare store, and every copy of the released data went.

**Cause.** It signed the sweeps like a wiped node. A signature says that all its facts have gone ahead, and these were yet to come back.

**Fix.** The core is told of the node's stores. While facts may lie in another, it signs no sweep, and ends none of its own.

**Test.** `a_node_on_its_spare_store_counts_as_absent_for_votes_and_releases` in crates/corvid/tests/mounts/states.rs.

**Cost.** A node whose disk is dead for good stays absent for these until an operator [gives the disk up](../../docs/reference.md#a-data-disk). It still takes, computes and saves data. Released data then goes only when its room is needed.
