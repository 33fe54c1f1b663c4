# unheard-old-pin-lost-in-upgrade

**Closed** by [one migration](../decisions/one-migration.md#what-an-old-store-cannot-prove).

**It is open.** A tester that is a model found it on real nodes, in a trial of the fix for [pin-during-upgrade-lost](pin-during-upgrade-lost.md).

**How it showed.** A name was pinned, and unpinned on an upgraded lander. A rover on 0.3.0 that had heard of neither then pinned it. The unpin won, and a release deleted the data.

**Why no rule can mend it.** The rover's store is the same as if it had heard of the first pin and taken none. To keep the name then would undo every unpin in mid-upgrade. 0.3.0 alone orders them the same way. The changelog has the step.

**Test.** `an_undated_pin_outlives_the_unpin_of_another_with_the_same_count` in crates/core/tests/nodes/pins.rs is expected to fail.
