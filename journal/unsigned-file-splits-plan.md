# unsigned-file-splits-plan

**Found by** a tester that is a model, on real nodes, in a trial of the fix for [role-change-splits-plan](role-change-splits-plan.md).

**How it showed.** A fleet had gained two landers. A rover was given the operator's unsigned fleet file by hand. One plan file then became two plans, each with its own accepted hash.

**Cause.** The count of founders is only in the signed lines, so that rover took the added landers for founders, and for first witnesses. Only `init` checked roles.

**Fix.** A node that starts on an unsigned file keeps the count of the file that it last ran on, and notes it there. It refuses roles that change the first witnesses, by the check that `init` uses.

**Test.** `an_unsigned_fleet_file_never_changes_the_first_witnesses` in crates/deploy/tests/init.rs failed before.

**Cost.** A node does not start on such roles. A node whose very first start under 0.4.0 is on an unsigned file has no earlier one to go by, as a second tester showed (`unsigned-file-splits-plan-after-upgrade`). Its file is all that it has, so the changelog has the operator put the signed one back first.
`a_node_that_has_only_ever_had_an_unsigned_file_knows_the_founders` is expected to fail.
