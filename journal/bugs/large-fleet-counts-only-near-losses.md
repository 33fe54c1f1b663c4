# A large fleet's counts of losses passed for whole

A tester that is a model read it. In a fleet of over 128 nodes, `retire` and `nodes` were silent about packs that were lost in a distant basin.

**Cause.** A node there follows only the copy tokens of its region.

**Fix.** `/v1/unsaved` has `regional`, and both commands say where to ask. The count itself stays regional, since a whole one needs every basin's tokens on every node. The console does not show the mark.

**Test.** `a_node_of_a_large_fleet_says_that_it_may_not_know_of_all_losses` in crates/corvid/tests/planner/losses.rs failed without the fix.

**Cost.** `nodes` makes a second call once a node is retired.

**Later,** [every fact went to every node](../decisions/every-fact-to-every-node.md), so the count is whole, and the mark and its tests are gone. `a_large_fleet_counts_the_losses_of_a_distant_basin` in crates/sim/tests/sim/afar.rs failed until then.
