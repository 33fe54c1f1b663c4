# A merge that lacked inodes was never tried again

**Found by.** A tester that is a model, on real nodes.

**How it showed.** A disk returned without free inodes, so some of the spare store was left. The operator freed them, and the node still refused seals six hours later.

**Cause.** It tried again only once the disk had more free bytes.

**Fix.** While the bytes would suffice, it also tries again after a pause that grows from an hour to a day.

**Test.** `a_merge_that_lacked_inodes_is_tried_again` in crates/corvid/tests/mounts/states.rs failed before.

**Cost.** Each try is a new start of the node.
