# withdrawn-twin-served

**Found by** a tester that is a model, on real nodes, before the release of 0.4.0.

**How it showed.** Two plans accepted equal bytes, and one result was withdrawn. A rover with only the other plan's copy
served them.

**Cause.** `withdrawal_of` looked for twins only on the shelf, though one copy is served on the ledger's word.

**Fix.** It also asks every task whose accepted result is known to be equal.

**Test.** `a_withdrawal_reaches_a_node_that_has_only_the_equal_twin` in crates/core/tests/nodes/names/sources.rs.

**What that left.** A withdrawn result that was never accepted had no such word in the ledger. Now a node that holds it, and knows the twin's accepted bytes to be equal, files the pair as *alike*. It cannot file them as
twins, since another run may yet be accepted, and the mismatch would then go unflagged. `a_withdrawal_of_a_result_that_is_not_accepted_reaches_its_equal_twin` failed before.

**Cost.** One more range in the ledger where two plans make one name and one is accepted first. A node hears of the pair as of any fact, so the withdrawal can reach it a contact earlier.
