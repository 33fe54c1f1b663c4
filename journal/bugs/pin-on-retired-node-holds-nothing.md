# A pin on a retired node was confirmed, and held nothing

A tester that is a model found it on real nodes of 0.7.0, with [a script](../../tests/bugs/pin-on-retired-node-holds-nothing/README). A release then deleted the pinned frame.

**Cause.** Holds leave retired nodes out, and `pin` did not ask.

**Fix.** `pin` refuses a node that it knows to be retired. `unpin` still takes it.

**Test.** `a_pin_on_a_retired_node_is_refused_since_it_would_hold_nothing` in crates/core/tests/nodes/pins.rs, which failed before.

**What is left.** A node that has not heard of the retirement takes the pin, which then ends as any pin does when its node is retired.
`retire` does not say how many pins it ends, and released data that only they held then goes. Keeping them as holds would let a lost rover's pins fill the landers for good.
