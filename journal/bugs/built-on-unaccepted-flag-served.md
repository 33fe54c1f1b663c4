# built-on-unaccepted-flag-served

**Found by** a tester that is a model, on real nodes, before the release of 0.4.0.

**How it showed.** A `verify` task's runs differed, and it was not accepted. A node without its bytes served a result
that was built on it, which the holders refused.

**Cause.** `is_refused` learnt of this cause only from the copies on the shelf.

**Fix.** A name with a flagged producer and no accepted one is refused, by the ledger alone. Such names are traced
before those that are flagged and readable. That order has no test of its own.

**Test.** `work_on_a_flagged_name_that_is_not_accepted_is_refused_where_its_bytes_are_not` in
crates/core/tests/nodes/names/sources.rs.

**Cost.** None.
