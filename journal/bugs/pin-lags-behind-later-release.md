# pin-lags-behind-later-release

**Found by** a tester that is a model, on real nodes, with no fault. It was so at a728b13 too, by reading.

**How it showed.** In a busy fleet with all links up, names were pinned on a rover, and released on a lander 3 s later. Five of eight ended on no node.

**Cause.** A busy node holds its news back for up to 20 s. Every other order cut that short, but a pin did not, and no relay did for anything. The lander deleted within the very call that released.

**Fix.** Every node passes on at once what holds data back: pins, plans' headers and the orders of standing plans. A release waits the same 5 s on its own node as on the others.

**The option that lost.** A wait of a minute before any deletion. It bounds nothing either, since each relay can add 20 s.

**Test.** `a_pin_crosses_busy_nodes_ahead_of_a_later_release` in crates/core/tests/nodes/pins.rs.

**Cost.** One more message on each link for each such order. Room comes 5 s later.

**What is left.** A pin that needs over 5 s to reach the keepers is one that they have [not heard of](k14-unheard-plan.md). Relays still hold back a `retry` of cancelled tasks.
