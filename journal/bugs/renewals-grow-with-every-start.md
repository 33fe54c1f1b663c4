# Every start that repeated a put added to the pack's tokens for good

A tester that is a model found it on real nodes of 0.7.0, as one cause of `repeated-puts-cut-rover-off-for-good`. After 55 starts with a folder of 15,000 packs, the tokens no longer fitted a message.

**Cause.** A renewal belongs to a start, and starts had no order, so none could replace another.

**Fix.** A renewal carries its start's generation. It is forgotten once four later starts of its node have renewed the pack, since a release that heard of those came after it too.

**Test.** `repeats_in_many_starts_leave_few_renewals_and_the_last_outlives_a_release_of_the_rest` in crates/core/tests/nodes/puts/standbys.rs, which failed before.

**Cost.** A new variant of the encoded cell, in disk format 1.9. A put can be missed by this rule only if its node runs on an old disk with a clock that is set back, has not heard of four later starts that each renewed the pack, and a release crosses it.

**Options that lost.** Skipping a renewal while the last has not left the node does not bound a rover that meets a lander after each start, and an old disk would skip one wrongly.
Dropping what a confirmed renewal follows is not associative, and does not bound a cut.
