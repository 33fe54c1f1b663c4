# plan-takes-drained-raw-name

**Found by** a tester that is a model (planner), on real nodes at a728b13.

**How it showed.** A rover put `site/dem`, and deleted its copy after it had drained. It then took a plan with that output, after which the saved
raw data could not be read by its name.

**Cause.** `submit` looked for raw data on the shelf and in rolls, but not among the departed names, which a put does consult.

**Fix.** It also matches the departed names against the plan.

**What is left.** A rover that never had the data does not know the name, since there is no fleet-wide catalogue. That clash is flagged
once a keeper sees the plan.

**Test.** `a_name_that_a_rover_has_deleted_takes_no_other_bytes` in crates/sim/tests/sim/decrees.rs.

**Cost.** A submit on a rover reads its departed names, of which there are about 40,000 at most.
