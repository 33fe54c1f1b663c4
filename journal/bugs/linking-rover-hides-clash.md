# A rover that linked two basins hid a clash

**How it showed.** A tester that is a model found it on real nodes, in a fleet of 129. Each basin accepted other bytes for one name, and neither was ever flagged.

**Cause.** A node compares another plan's result only once that plan's tokens say that it is closed, and the rover did not carry them.

**Fix.** [Every fact now goes to every node.](../decisions/every-fact-to-every-node.md)

**Test.** `a_ring_of_landers_and_rovers_agrees_after_a_link_ends_for_good` in crates/sim/tests/sim/basins/topologies.rs fails on 0.7.0. [The script](../../tests/bugs/linking-rover-hides-clash/README) and its control pass.
