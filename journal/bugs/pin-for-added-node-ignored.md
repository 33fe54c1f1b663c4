# pin-for-added-node-ignored

**Found by** a tester that is a model, by reading. It was shown on the bench, and not on real nodes.

**How it showed.** A name was pinned for a node that had just been added, and released. Keepers that still ran on the earlier fleet file deleted it.

**Cause.** They looked for pins only on the nodes of their own fleet file.

**Fix.** They look at every node that has pins.

**Wrong guess.** My first test passed without the fix, because the node that took the pin had a cached copy, and made a new pack of it.

**Test.** `a_pin_holds_for_a_node_that_the_keepers_have_yet_to_hear_of` in crates/core/tests/nodes/pins.rs failed before.

**Cost.** None.
