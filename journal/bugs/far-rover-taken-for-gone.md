# A far rover was taken for gone

**How it showed.** A tester that is a model found it on real nodes, in a fleet of 129. A task failed three times on one rover, though its other host was linked and idle.

**Cause.** A rover was sent no clocks of distant rovers, and still counted their silence.

**Fix.** [Every fact now goes to every node.](../decisions/every-fact-to-every-node.md)

**Test.** `a_ring_of_landers_and_rovers_agrees_after_a_link_ends_for_good` in crates/sim/tests/sim/basins/topologies.rs fails on 0.7.0. [The script](../../tests/bugs/far-rover-taken-for-gone/README) and its control pass.
