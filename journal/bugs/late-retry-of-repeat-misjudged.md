# A late retry was misjudged on a node that knew no later repeat

**Closed** by [An undoing names what it undoes](../decisions/undoing-names-what-it-undoes.md).

**Found by** a tester that is a model, on real nodes. It is what was left of [a retry of past repeats](retry-of-past-repeats.md).

**How it showed.** A cut-off rover confirmed the retry of a cancelled repeat whose period was over, and the home never made it. After `cancel daily-3..` and a long pause,
`retry daily-3..` made and ran all the repeats of the pause.

**Cause.** A home makes up for the repeats after the latest, in case it was away. So every number above the latest that a node knew counted as in time, also one that was called off.

**Fix.** Such a repeat is left out once its period is over, and the order is stored only for the others. Retries that are already stored mean what they did.

**Test.** `nor_is_it_on_a_node_that_knows_no_later_repeat` in crates/sim/tests/sim/standing.rs failed before.

**Cost.** A cut-off node also refuses a late retry of a cancelled repeat that the home had made without its knowing. Give that one on a node that has the repeat.

**What is left.** A node that has not heard of the cancel either confirms the retry, as it would for any repeat that it takes to be made.
