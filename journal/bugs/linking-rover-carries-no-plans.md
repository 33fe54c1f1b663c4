# A rover that linked two basins carried no plans

**How it showed.** A tester that is a model found it on real nodes, in a fleet of 129. A cancel never crossed, and a task that read the other basin's result never ran.

**Cause.** A rover took no plan on a lander's word, even while it ferried.

**Fix.** [Every fact now goes to every node.](../decisions/every-fact-to-every-node.md)

**Test.** `a_ring_of_landers_and_rovers_agrees_after_a_link_ends_for_good` in crates/sim/tests/sim/basins/topologies.rs fails on 0.7.0. [The script](../../tests/bugs/linking-rover-carries-no-plans/README) and its control pass.
