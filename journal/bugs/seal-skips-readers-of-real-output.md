# seal-skips-readers-of-real-output

**Found by** a tester that is a model (planner), on real nodes at a728b13.

**How it showed.** A cut-off rover sealed `site/` while a plan that makes `site/thumb` was submitted elsewhere. The readers of that name
stayed skipped after it was accepted, and a gather without it was served unflagged.

**Cause.** Revival began only from raw names in rolls, and from skipped tasks that were accepted. A name that was voided and then got a
producer was in neither set.

**Fix.** When a plan is taken up, or a seal is heard of, the plan's outputs under any seal join the outputs that revival follows. Both
are in the ledger, so every node works it out again at each start.

**Test.** `a_name_that_a_seal_left_out_is_late_if_a_plan_makes_it` in crates/core/tests/nodes/seals.rs.

**Cost.** Those names stay in memory. There are none unless a seal and a plan crossed.
