# pin-during-upgrade-lost

**Found by** a tester that is a model, on real nodes, before the release of 0.4.0.

**How it showed.** In mid-upgrade a name was unpinned on an upgraded lander, and five minutes later pinned on a rover that still ran 0.3.0. The unpin won, and a release deleted every copy.

**Cause.** 0.3.0 counts a name's orders, and 0.4.0 dates them. Both went into one field, where any date outranks any count.

**Fix.** Counted orders keep pages of their own, and a name is pinned if either series says so. An unpin also writes the next count, so it ends just the old pins that its node had heard of.

**Options that lost.** Dating old pins at the upgrade brings back every pin that was lifted meanwhile. No rule gives "the later holds" exactly: an old store is the same whether its pin came before the unpin or after.

**The same mistake elsewhere.** Orders for tasks, throttles and forecasts are dated too, and outrank those of a node that is not yet upgraded. None of them deletes anything, and the changelog has the step.

**Test.** `an_unpin_ends_only_those_undated_pins_that_its_node_had_heard_of` in crates/core/tests/nodes/pins.rs failed before.

**Cost.** Across the two versions the pin wins, also where the unpin was later.
