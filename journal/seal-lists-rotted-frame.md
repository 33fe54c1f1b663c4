# seal-lists-rotted-frame

**It is open.** A tester that is a model found it on real nodes.

**How it showed.** A frame rotted on a cut-off rover before it was saved. A later seal listed it, and the gather on that prefix waited for good.

**Cause.** A seal lists every name that has left the node, and a rotten pack leaves too.

**What I tried, and undid.** The seal left out a name whose pack never had two keepers. But the rover cannot tell that from a lost acknowledgment, and the next tester showed [a short gather](seal-omits-saved-frame.md).
The audit also takes a gather without such a frame for a wrong answer (swarm seed 72001151), and its excuse was not to be widened. A wait is safer than a short result.

**Left to try.** Listing the name, and having `why` and `wait` say that it is lost.

**Test.** `a_seal_leaves_out_a_frame_that_rotted_before_it_was_saved` in crates/core/tests/nodes/seals.rs is expected to fail.
