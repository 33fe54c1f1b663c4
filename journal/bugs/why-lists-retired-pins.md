# `why` listed pins on retired nodes

**Found by** a model.

**How it showed.** After `retire r3`, `why` still said "it is pinned on r2 and r3", as if r3 would keep a copy.

**Cause.** The list was of all nodes in the fleet file that have a pin in the ledger.

**Fix.** It leaves retired nodes out.

**Test.** `why_names_no_pin_on_a_retired_node` in crates/corvid/tests/planner/data.rs failed before.

**Cost.** None.
