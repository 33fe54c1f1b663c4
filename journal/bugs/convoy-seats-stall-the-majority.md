# A convoy's seats stalled the majority of its team

**Found by** a tester that is a model, on real nodes. [Its report](../../tests/bugs/convoy-seats-stall-the-majority/README) has the details. It came with b63ec63f, and was in no release.

**How it showed.** Three rovers of five drove off for 25 minutes, and one came back. It accepted nothing with the other two and both landers.

**Cause.** The three had taken two seats each, and left the others one. Each side then held four of eight.
The seats for two rovers had the same fault. Those two held half, so when they left, the landers and the rest of the team could open no term.

**Fix.** Both shapes are undone, and kept as [a patch](../decisions/the-slowest-urgent-maps.md#what-was-undone). Other numbers would not help. For three to bear a restart of any one, two of them must hold half of the seats,
and then all the others together are no majority. No rule of voting changed.

**Tests.** The script, and two in crates/sim/tests/sim/first_witnesses/teams.rs that fail with those seats: `any_three_of_a_team_accept_after_three_have_driven_together`
and `the_landers_go_on_with_the_rest_of_a_team_when_the_two_that_had_stayed_leave`.

**Cost.** As in 0.7.0, three that are left of five wait for a fourth if one restarts. [A known issue](known-absent-rover-costs-team-votes.md) is open in full again.
The tests of both are in the patch. The model check keeps the shapes, since the rules still allow them.
