# Two late disks let a task be accepted twice

**Found by.** A tester that is a model, on real nodes.

**How it showed.** Two landers restarted without their disks, and met rovers that had not heard of a plan. The plan was submitted again, and a second result accepted.

**Cause.** Each answered for a new term with all the votes that it knew, which were none. That is two lost disks to the protocol, though none was lost.

**Fix.** While facts may lie in another store, a node proposes no term and answers for none. Others learn that from its profile, and do not wait for it to convene. It only sends less, as an absent node does, so the protocol's safety is as before.

**Test.** `a_node_on_its_spare_store_counts_as_absent_for_votes_and_releases` in crates/corvid/tests/mounts/states.rs.

**Cost.** A node whose disk is dead for good stays absent for these until an operator [gives the disk up](../../docs/reference.md#a-data-disk). It still takes, computes and saves data.
