# built-on-withdrawn-twin-served

**Found by** a tester that is a model, on real nodes, before the release of 0.4.0.

**How it showed.** Two plans accepted equal bytes as `mesh`, and the first was withdrawn. Every node refused `mesh`, and served the `map` that the second plan had built on it.

**Cause.** `spread` left out every plan that makes the name itself, also where its result is known to be equal.

**Fix.** A withdrawal is followed into such a plan if the ledger has the two tasks as twins or [alike](withdrawn-twin-served.md), at any depth. A new pair has it traced again.

**Test.** `a_withdrawal_reaches_what_was_built_on_an_equal_twin` in crates/core/tests/nodes/names/sources.rs.

**Cost.** One more tracing, away from the node's thread, after each change to the twins.
