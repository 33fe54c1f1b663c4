# K24: a seal after a wipe or rollback can be short

Closed by [the book of names](../decisions/book-of-names.md).

**Found by** reading. The manual states it.

**Why no node could know.** A rover saves frame 1 on a teammate, and the two meet nobody else. The rover's disk is wiped, and it joins the landers while the teammate is away. Every node in that group has exactly the state that
it would have if frame 1 had never been taken. So a seal either waits for every absent node, which promise 4 rules out, or can be short. A seal does wait once any node in reach knows of the lost pack.

**What follows** is now caught in more cases: on [any node](built-on-short-gather-served.md), [after a release](short-gather-released-never-flagged.md), and [under an outer seal](outer-seal-hides-short-seal.md).

**Test.** `a_seal_after_a_wipe_lists_what_only_an_absent_node_has` in crates/core/tests/nodes/known_issues.rs is expected to fail.
