# relay-drops-pin-in-large-fleet

**Found by** a tester that is a model, on real nodes with no fault.

**How it showed.** In a fleet of 130, a pin for an archive was given on a rover two hops from a lander. It never arrived. A later release on the same rover did, and every copy was deleted.

**Cause.** A rover took the pins only of nodes within two hops, as for the state that a node writes about itself. But any node may write a pin.

**Fix.** Pins reach every node, as releases do. So do throttles, which had the same rule.

**Test.** `a_pin_passes_every_relay_that_a_release_passes` in crates/core/tests/nodes/large.rs failed before.

**Cost.** Every rover of a large fleet keeps all pins, at about 16 bytes each.
