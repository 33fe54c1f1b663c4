# A lease on a far rover's clock began again

**How it showed.** A tester that is a model found it on real nodes, in a fleet of 129. A dead holder's tasks waited for as long as their submitter had been up.

**Cause.** A rover was sent the clocks of tokens' holders, and a lease is on the clock of its writer. So it timed that clock from zero.

**Fix.** [Every fact now goes to every node.](../decisions/every-fact-to-every-node.md)

**Test.** `a_ring_of_landers_and_rovers_agrees_after_a_link_ends_for_good` in crates/sim/tests/sim/basins/topologies.rs fails on 0.7.0. [The script](../../tests/bugs/far-lease-clock-unheard/README) and its control pass.
