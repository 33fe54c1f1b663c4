# The store of a trial fleet joined the real one

A tester that is a model found it on real nodes.

**How it showed.** One machine kept `data/` from a fleet of the same names. Its results and its retirement spread through the new fleet.

**Cause.** A store named its owner only by the names of node and fleet.

**Fix.** A node refuses a store whose ledger has signed fleet files, none of them by its own authority. That needs no new record, so it covers the stores of earlier releases. A store that has never seen a signed file is not covered.

**Test.** `a_node_refuses_the_store_of_an_earlier_fleet_of_the_same_name` in crates/corvid/tests/planner/charters.rs failed before the fix.

From disk format 1.8, a store notes the fingerprint of its authority at its first start, which covers unsigned fleets too. `it_refuses_such_a_store_that_never_had_a_signed_file_too` failed before.
An unsigned store of an earlier release has nothing to tell by, and belongs to the fleet in which it is first upgraded.
