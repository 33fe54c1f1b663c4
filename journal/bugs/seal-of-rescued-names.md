# seal-of-rescued-names

**Found by** a tester that is a model, by reading. Two tests then showed it.

**How it showed.** A lander moved a rover's frame out of a rotten pack. It then took `seal` for that prefix, which it refuses otherwise, and listed only the frames that it had. A gather on that list is short.

**Cause.** A name counted as put on this node if it lay in a pack that this node had made. Rescued items lie in one, and so do released ones that a pin or a plan turns out to need.

**Fix.** The node notes each such name among its departed ones, with the other node's pack. A seal counts those as copies of another's data.

**Options that lost.** Marking the new pack: it is shared with the node's own puts, and gets a new id at a restart.

**Tests.** `a_lander_takes_no_seal_of_what_it_has_moved_out_of_a_rotten_pack` and `a_lander_takes_no_seal_of_released_data_that_it_has_kept_for_a_pin` in crates/core/tests/nodes/seals.rs. Both failed before.

**Cost.** Rescued names count among the 40,000 that a node remembers. A name that was put both here and on the other node counts as the other's once it has been rescued.

**What is left.** The note is lost with the disk, and 0.3.0 made none. Names that were rescued before a wipe or the upgrade still count as the node's own.
