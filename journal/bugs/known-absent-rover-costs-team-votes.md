# A cut-off team accepts nothing if a rover had been away for hours (open)

**Found by** a tester that is a model, on real nodes. [Its report](../../tests/bugs/known-absent-rover-costs-team-votes/README) has the details.

**Cause.** After two hours the absent rover's seat went to a second lander. Two rovers and two landers leave neither side of a cut able to open a term.

**A fix that was undone.** It [stalled other groups](convoy-seats-stall-the-majority.md), and is kept as a patch. The two rovers that are left get three seats each, and the absent one and two outsiders get two each. The two hold half, so with the third back they can end the term whatever its disk holds.
Either has a majority with both outsiders, so [the last rover](team-waits-for-rovers-that-left.md) still goes on. [The earlier argument](rover-off-costs-team-its-votes.md#why-no-length-serves-both) that no term serves both had counted only equal seats.

**Tests.** The script, and `known_issue_a_team_accepts_though_that_rover_was_off_for_hours` in crates/core/tests/nodes/absences.rs, are expected to fail. Both passed with the patch. The model check has its seats.

**The patch's cost.** While the third is away, a restart of one of the two needs answers from the other and both outsiders, where any three did. A destroyed rover of a team of three keeps its small seat until it is
overdue or retired, which can take 30 hours, and not two. If a second is destroyed in that time and the third restarts, the team's open plans need a redo.

**What the patch leaves.** The team still waits if another of its rovers restarts in the cut. It also waits if the absent one was overdue.

No seats end both that wait and the last rover's. Say that A may accept with the landers while B and C are away, and that A, B and C may go on without the landers after A has restarted.
Let A accept with the landers, and then come back with an old disk beside B and C. They see what they would see after a plain restart, and accept another result.
So a rule can only choose, and it chooses the team for the first two hours of an absence and the landers afterwards. The same argument keeps `known_issue_so_it_does_if_they_left_within_an_hour` open.
