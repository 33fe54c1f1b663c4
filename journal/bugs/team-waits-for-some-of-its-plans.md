# A cut-off team does not accept some of its own plans

**Open.** Seen by a developer that is a model, while building [the teams' panels](../decisions/escrow-of-acceptance.md). A cut-off team accepts no plan that is near only one rover.
Nor does it accept its own while its seats are with a lander that took a plan for it.

**No rule can end every such wait.** Take a cut between a team and the landers, and one file whose program gives other bytes on each side. It is submitted in the team, at a lander, or in both places.
The team has the same events in the first history as in the third, and the landers the same in the second as in the third. If each side accepts when only it has the file, both accept in the third, against promise 3.
So for each file, one side must wait, and a rule can only choose which.

**Why the choice stays.** Giving one rover's plans to its team [was built](../decisions/escrow-of-acceptance.one-rover.patch), and left none of a dead rover's 5,000 tasks on time.
Keeping the seats in the team would make every plan that a lander takes for it wait. Nothing new was tried.

Giving only [urgent plans](../decisions/urgent-plans-of-one-rover.md) to the team was built later, and lost too.

**Test.** `a_cut_off_team_accepts_a_plan_that_is_near_one_rover`, in crates/core/tests/nodes/absences.rs, is expected to fail.
