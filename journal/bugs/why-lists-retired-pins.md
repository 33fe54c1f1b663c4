# `why` listed pins on retired nodes

**Found by** a model.

**How it showed.** After `retire r3`, `why` still said "it is pinned on r2 and r3", as if r3 would keep a copy.

**Cause.** The list was of all nodes in the fleet file that have a pin in the ledger.

**Fix.** It says which are retired. At first it left them out, but [such a pin now holds data](pin-on-retired-node-holds-nothing.md), so a planner must be able to find it.

**Test.** `why_tells_which_pins_are_on_retired_nodes` in crates/corvid/tests/planner/data.rs. Its first form failed before the first fix.

**Cost.** None.
