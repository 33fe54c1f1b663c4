# seal-lists-rotted-frame

**Found by** a tester that is a model, on real nodes.

**How it showed.** A frame rotted on a cut-off rover before it was saved. A later seal listed it, and the gather on that prefix waited for good.

**Cause.** A seal lists every name that has left the node, and a rotten pack leaves too.

**Fix.** It leaves out a name whose pack never had two keepers. That is judged when the seal is made, so an acknowledgment that came late still counts. Should a copy turn up after all, it is a late name like any other.

**Test.** `a_seal_leaves_out_a_frame_that_rotted_before_it_was_saved` in crates/core/tests/nodes/seals.rs failed before.

**Cost.** [A seal can be short](seal-omits-saved-frame.md) after a lost acknowledgment. The name stays bound to the lost bytes, since a result may have been built on them. A frame that rots after the seal is still waited for.
