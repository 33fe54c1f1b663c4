# flagged-twin-not-here-for-ever

**Found by** a tester that is a model, on real nodes, before the release of 0.4.0.

**How it showed.** Two plans' results differed, and one was released. The other's home knew of both flags, but never
announced its result, and told readers to try later.

**Cause.** Only equality is published, and the home had no fingerprint.

**Fix.** Two accepted results whose tasks are both flagged count as different until they are known to be equal. That
needs no new fact in the ledger.

**Test.** `a_home_announces_and_refuses_a_result_that_differs_from_a_released_twin` in
crates/core/tests/nodes/names/sources.rs.

**Cost.** Equal twins that are both flagged for other reasons are refused as ambiguous, not as absent, until they are
compared.
