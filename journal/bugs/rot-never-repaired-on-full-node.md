# Rot on a full node was never repaired

**Found by.** A tester that is a model (u2), on real nodes.

**How it showed.** A lander at 90% of its `storage`, on a file system sized as the manual says, found one bad bit. It
logged `cannot salvage a rotten pack` for ever and kept its token. All nodes said `saved`, with one sound copy left.

**Cause.** The sound items were copied before the pack was deleted, which needs room for a whole pack. Since
`rot-deletes-sound-neighbours`, every keeper takes that path.

**Fix.** A sound item goes to its new pack where it lies (`store/src/sound.rs`). The commit that gives it to the new
pack takes it out of the old one's layout, and deleting the old pack frees only the rest. The pack is also read once
instead of twice.

**Options that lost, and where else I looked.** Retracting the token first would have left a pack that has bytes and
no token, and its sound items still could not travel. Copying item by item needs room for the largest. The last copy
of a pack that the disk refuses to read is kept whole, so its readable items are still copied. On a full disk they
wait for room, and stay readable on that node meanwhile.

**Test.** `the_rotten_pack_goes_and_its_sound_items_travel` in `corvid/tests/rot_on_a_full_disk.rs`, which failed
before. `store/tests/store/moves.rs` deletes the old pack before, with and after the move.

**Cost.** Without hole punching, the rotten item's bytes stay until the others in its file are deleted.
