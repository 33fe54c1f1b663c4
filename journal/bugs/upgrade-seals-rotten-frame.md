# After an upgrade, a seal listed a frame that nobody had

A tester that is a model found it on real nodes. It came with [the rule for seals](../decisions/seals-wait-for-evidence.md).

**How it showed.** A frame rotted on a cut-off rover under 0.5.0, before it was offered. After the upgrade `seal` listed it, and its task waited.

**Cause.** The first start listed all of the node's raw packs as sent.

**Fix.** It leaves out a pack that no other node is known to have had. One that is still on the shelf is listed only if the earlier list was empty, since it may have left without a receipt.

**Test.** `an_upgrade_does_not_take_an_unoffered_frame_for_sent` in crates/core/tests/nodes/names/book.rs failed before the fix.

**A second fix.** Without a list, the store is the same if a peer took the frame and its receipt was lost. So such a pack is now both listed and missing until it is offered.
If it rots first, the node asks the fleet for its names, and does not answer from its own book. The seal lists the frame only if another node has had it.
`a_seal_leaves_out_an_unoffered_frame_that_rots_after_an_upgrade_without_a_list` failed before. `it_lists_such_a_frame_if_only_its_receipt_was_lost` guards the other side.

**A wrong guess.** The question was first asked only at the seal, which then always had to wait.

**Cost.** After such rot, a seal waits until every node has answered.
