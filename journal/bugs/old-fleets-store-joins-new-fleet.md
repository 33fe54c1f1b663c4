# The store of a trial fleet joined the real one

A tester that is a model found it on real nodes.

**How it showed.** One machine kept `data/` from a fleet of the same names. Its results and its retirement spread through the new fleet.

**Cause.** A store named its owner only by the names of node and fleet.

**Fix.** A node refuses a store whose ledger has signed fleet files, none of them by its own authority. That needs no new record, so it covers the stores of earlier releases. A store that has never seen a signed file is not covered.

**Test.** `a_node_refuses_the_store_of_an_earlier_fleet_of_the_same_name` in crates/corvid/tests/planner/charters.rs failed before the fix.

**Open.** A store that has never seen a signed file holds nothing of its authority, so it is the same in either fleet. New stores could note it, which was not built. `it_refuses_such_a_store_that_never_had_a_signed_file_too` is expected to fail.
