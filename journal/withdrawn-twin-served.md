# withdrawn-twin-served

**Found by** a tester that is a model, on real nodes, before the release of 0.4.0.

**How it showed.** Two plans accepted equal bytes, and one result was withdrawn. A rover with only the other plan's copy
served them.

**Cause.** `withdrawal_of` looked for twins only on the shelf, though one copy is served on the ledger's word.

**Fix.** It also asks every task whose accepted result is known to be equal.

**Test.** `a_withdrawal_reaches_a_node_that_has_only_the_equal_twin` in crates/core/tests/nodes/names/sources.rs.

**Cost.** None. While the withdrawn twin is not accepted, only nodes that have its bytes know that they are equal.

**Still open.** `known_issues::a_withdrawal_of_a_result_that_is_not_accepted_reaches_its_equal_twin` in crates/core/tests/nodes/names/sources.rs is expected to fail.
