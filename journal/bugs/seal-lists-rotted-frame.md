# seal-lists-rotted-frame

Closed, for a frame that never left its node, by [the book of names](../decisions/book-of-names.md). The readers of any other [are now stuck](../decisions/saying-that-raw-data-is-lost.md).

**It is open.** A tester that is a model found it on real nodes.

**How it showed.** A frame rotted on a cut-off rover before it was saved. A later seal listed it, and the gather on that prefix waited for good.

**Cause.** A seal lists every name that has left the node, and a rotten pack leaves too.

**What I tried, and undid.** The seal left out a name whose pack never had two keepers. But the rover cannot tell that from a lost acknowledgment, and the next tester showed [a short gather](seal-omits-saved-frame.md).
The audit also takes a gather without such a frame for a wrong answer (swarm seed 72001151), and its excuse was not to be widened. A wait is safer than a short result.

**What helps.** On the node that took the frame, `why` now says that it seems to be lost, and should be put again. The seal allows that, and the gather then runs.
`a_put_that_rots_seems_lost_while_no_other_copy_is_known` in crates/core/tests/nodes/puts.rs checks when it says so. That is no fix: other nodes cannot tell, and `wait` goes on waiting, since a copy may yet turn up.

**Test.** `a_seal_leaves_out_a_frame_that_rotted_before_it_was_saved` in crates/core/tests/nodes/seals.rs is expected to fail.
