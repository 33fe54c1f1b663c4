# unsigned-file-splits-plan

**Found by** a tester that is a model, on real nodes, in a trial of the fix for [role-change-splits-plan](role-change-splits-plan.md).

**How it showed.** A fleet had gained two landers. A rover was given the operator's unsigned fleet file by hand. One plan file then became two plans, each with its own accepted hash.

**Cause.** The count of founders is only in the signed lines, so that rover took the added landers for founders, and for first witnesses. Only `init` checked roles.

**Fix.** A node that starts on an unsigned file keeps the count of the file that it last ran on, and notes it there. It refuses roles that change the first witnesses, by the check that `init` uses.

**Test.** `an_unsigned_fleet_file_never_changes_the_first_witnesses` in crates/deploy/tests/init.rs failed before.

**With no earlier file.** A second tester showed the same on a node that had had an unsigned file since 0.3.0 (`unsigned-file-splits-plan-after-upgrade`). Such a node kept the time of its last signed file, so it knows that it lacks the count, and refuses plans that name no witnesses. For a new node, `init` leaves a second copy of the signed file in the folder.
`a_node_that_cannot_know_the_first_witnesses_makes_no_plan_with_them` in crates/corvid/tests/planner/charters.rs and `a_node_that_has_only_ever_had_an_unsigned_file_knows_the_founders` failed before.

**Options that lost.** Reading the count from a signed file in the ledger would spare most refusals, but needs a second start before the API opens, and the refusal too for a wiped store. Refusing on every node that has never seen a signed file would stop rehearsals, whose fleets have none.
So a folder that 0.3.0 made, and that never ran on a signed file, is not covered until its first contact brings one.

**Cost.** A node does not start on such roles. One that has had an unsigned file since 0.3.0 refuses most plans until it has a signed one, also in a fleet that never grew.
