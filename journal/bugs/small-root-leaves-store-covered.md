# A covered store that did not fit beside the keys stayed hidden

**Found by.** A tester that is a model, on real nodes.

**How it showed.** A disk was mounted over a store that was larger than the free room beside the keys. The node ran on an empty store, and hid 10 of 10 frames.

**Cause.** The only way onto the disk led through `spare-data/`. The failure was logged, and the last descriptor of the covered folder dropped.

**Fix.** The node keeps that descriptor until the store is moved. One that has no place beside the keys goes to `covered-data/` on the new disk, and is merged from there. Until then it is reported and tried again.

**Test.** `a_covered_store_that_has_no_room_beside_the_keys_goes_to_the_new_disk` in crates/corvid/tests/mounts/states.rs failed before.

**Cost.** The bytes are copied twice. A store that fits in neither place stays covered, and is reported.
