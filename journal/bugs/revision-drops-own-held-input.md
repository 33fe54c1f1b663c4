# A revision had a held result of its own plan deleted

**Found by** a model that read [the same fault for another plan's result](revision-drops-held-input.md). A test of the core then showed it.

**How it showed.** A frame and its mask were released. The frame was deleted, and a waiting map held the mask. The map was corrected on a node with no copy of the mask.
The revision made the mask again from the frame that was gone, so the map never ran, and every copy of the old mask was deleted.

**Cause.** `gone_of` took each released result that was not on its node for deleted.

**Fix.** A result is made again only if no waiting task holds it, the fleet can still run its task, and each of its inputs is there or can be made again.
Any other is read as it is. If a search then finds that no node has it, its readers are stuck, and the next revision makes it.

**Tests.** The two tests `a_revision_keeps_a_released_result_…` in crates/core/tests/nodes/revisions/followers.rs failed before. Each revises the reader's plan, and the plan upstream.

**Cost.** If both a result and its frame were deleted, put the frame again on the revising node before revising, or revise twice.
