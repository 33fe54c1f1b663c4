# second-withdrawal-ignored

**Found by** a tester that is a model (planner), on real nodes at a728b13.

**How it showed.** A second `withdraw`, with a corrected reason and successor, was confirmed, and held only if its reason sorted last.

**Cause.** A withdrawal had no revision, unlike every other order.

**Fix.** It has a dated one. The stored `Option` became an enum whose first two variants encode as before, so an old withdrawal is read with revision 0.

**Tests.** `the_later_of_two_withdrawals_holds` in crates/core/tests/nodes/names/verdicts.rs, and `one_of_format_1_4_is_read` in crates/ledger/src/ledger/withdrawal.rs.

**Cost.** A new variant in disk format 1.5 and wire version 5.
