# A detour between two landers carried no tokens

**How it showed.** A tester that is a model found it on real nodes, in a fleet of 129. Two keepers lost their short way, and one then lost its disk. The other never heard, so the data stayed on one disk and read `saved`. A cancel was lost in the same way.

**Cause.** Each end took the other for near, by links that were gone. So neither asked the landers in between to pass anything on.

**Fix.** [Every fact now goes to every node.](../decisions/every-fact-to-every-node.md)

**Test.** `a_ring_of_landers_and_rovers_agrees_after_a_link_ends_for_good` in crates/sim/tests/sim/basins/topologies.rs fails on 0.7.0. [The script](../../tests/bugs/detour-carries-no-tokens/README) and its control pass.
