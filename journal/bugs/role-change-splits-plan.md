# role-change-splits-plan

**Found by** a tester that is a model, on real nodes, in a trial of the fix for [K10](k10-one-file-two-plans.md).

**How it showed.** An operator changed a node's role. One file, submitted on a node with the new fleet file and on a cut-off rover, became two plans.

**Cause.** The first witnesses are chosen by role, and a plan's id covers them.

**Fix.** `init` refuses a change of roles that would change them. The rule moved to `Fleet`, so that `init` and the nodes share it.

**The option that lost.** Signing the four into the file. Fleets that have no signed file need the rule anyway.

**Test.** `a_change_of_role_that_would_change_the_first_witnesses_is_refused` in crates/deploy/tests/init.rs.

**Cost.** Some roles cannot be changed. Add a node instead.
