# A repaired node was blamed for its old results

**Found by** a tester that is a model, with [a script](../../tests/bugs/repaired-node-blamed-for-withdrawn-results/README).

**How it showed.** After `withdraw --ran-on`, a repair and `trust`, checks drew the withdrawn results and convicted the rover again.

**Cause.** Nothing recorded when a node's record began.

**Fix.** Its card says so, by the clock that stamps its results. Earlier and withdrawn results are not drawn, and count for nothing. [The design](../decisions/doubts.md) has the rest.

**Test.** `a_repaired_node_is_not_blamed_for_what_it_made_before`, in crates/sim/tests/sim/distrusts.rs.

**Cost.** Others check a node only once they have its new card.

**Wrong guess.** The test first asked only that nobody is blamed, and passed without the fix. It now asks that no check differs.
