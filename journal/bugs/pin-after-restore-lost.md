# pin-after-restore-lost

**Found by** a tester that is a model (operator), on real nodes at a728b13.

**How it showed.** A name was pinned and unpinned, the node was restored from an earlier backup, and the name was pinned
again. The pin vanished at the first sync, and a release then deleted every copy.

**Cause.** A pin was numbered one above the last order that the node knew. The restored node gave it 1, and the forgotten unpin
had 2. Any node that had missed earlier orders did the same, and an unpin there lost to an older pin.

**Fix.** Pins take `dated_revision`, as orders, throttles and forecasts do: the second of mission time, or one above the known
order if that is more. On a tie the pin wins. Stored orders keep their small numbers, so every new order outranks them.

**The option that lost.** An unpin could end only the pins that its node had seen, each pin having a tag of its own. That needs no
clock, and always errs towards keeping. But an unpin given across a cut would be confirmed and lost, and pins would have a
rule that no other order has.

**What is left.** Two orders whose nodes have not heard of each other's are ranked by those nodes' wall clocks.

**Tests.** `a_pin_on_a_restored_disk_outranks_the_orders_that_the_disk_forgot` and
`an_unpin_outranks_an_earlier_pin_that_its_node_had_not_heard_of` in crates/core/tests/nodes/pins.rs.

**Cost.** Up to three more bytes an order.
