# Rot in one dataset deleted the sound ones of its pack

**Found by.** A tester that is a model (custody), on real nodes.

**How it showed.** A cut-off rover with one acknowledgment found one bad bit, and deleted all twenty datasets of the
pack. The loss of the other keeper then lost nineteen saved ones.

**Cause.** Sound items were moved out only if `is_last_copy`, which is false as soon as one other keeper is known.
Promise 2 asks for two.

**Fix.** `Node::needs_salvage` asks for the same two acknowledgments as an eviction. The daemon and the simulator
both use it. A released pack is not salvaged, since its items would return as data that nobody had released.

**Options that lost, and where else I looked.** Keeping the rotten pack until a sound copy arrives would store
nothing twice, but needs a state in which a node has bytes, serves some of them, holds no token and fetches the pack
over itself. Salvage existed and was tested. I also looked at the start's list of packs with missing bytes, which
takes the same path.

**Test.** `rot_in_one_of_two_copies_spares_its_neighbours` in `corvid/tests/storage.rs`.

**Cost.** A keeper never has two acknowledgments, so rot there stores the pack's sound items a second time in the
fleet, up to 32 MB for each rotten pack, until they are released. The engine waits while it reads the pack twice.
