# A pin on a retired node was confirmed, and held nothing

A tester that is a model found it on real nodes of 0.7.0, with [a script](../../tests/bugs/pin-on-retired-node-holds-nothing/README). A release then deleted the pinned frame.

**Cause.** Holds left retired nodes out, and `pin` did not ask. So `retire` also ended the pins that were given before it, without a word, and released data that only they held went at once.

**Fix.** A pin holds released data until it is unpinned, whatever becomes of its node. `why` names such a pin with "(retired)". `pin` refuses a node that it knows to be retired, since no copy would come. `unpin` still takes it.

**Tests,** in crates/core/tests/nodes/pins.rs, and both failed before: `a_pin_outlasts_the_retirement_of_its_node_until_it_is_unpinned` and `a_pin_on_a_retired_node_is_refused_since_it_would_bring_no_copy`.
The audit no longer excuses a deletion by the retirement of the pin's node.

**Cost.** A lost rover's pins keep released data on the landers, as they did while it lived, until a planner unpins them. No command lists a node's pins, since the ledger has only hashes of the names.

**Wrong guess.** The first fix was only the refusal, for fear that such pins would fill the landers. But they hold no more than before the retirement, and a full lander can be mended while a deletion cannot.
Having `retire` count the pins would have come too late, and would have missed those that its node had not heard of.
