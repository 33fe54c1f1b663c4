# wiped-homes-plan-blocks-all-releases

[Sweeps](../decisions/sweeps.md) have since closed this.

**It is open.** A tester that is a model found it on real nodes. It is what is left of [lost-plan-blocks-all-releases](lost-plan-blocks-all-releases.md).

**How it shows.** A short contact brings a plan's header to a lander, and not all of its definition. The home's disk is then wiped, and it rejoins. No release deletes anything from then on.
`cancel` is refused, and `why` does not name the plan.

**Cause.** A keeper deletes nothing while it has heard of a plan that it cannot read, unless the plan's homes are all gone. The wiped home is not gone, and has only the header back.

**What was weighed.** None of these was built.

| Stop waiting | Why not |
| --- | --- |
| once each home is level and has not offered the definition, or a `silence` after that | The home may have passed it to a node that is now cut off. The plan would arrive with its inputs deleted. |
| while every node is linked and level, and none offers it | That is safe, but the keepers of a real fleet never have all rovers in reach. |
| once every node has said that it lacks it | That needs a new fact in the ledger, and so new formats. The fact must also bind a node that is given the definition afterwards. |

**The way out.** Submit the same file again, on any node. The plan gets its old id, and can then be cancelled. Retiring the home ends the wait too.

**Tests.** In crates/core/tests/nodes/definitions.rs, `known_issues::a_plan_that_was_wiped_with_its_homes_disk_holds_no_release_back` is expected to fail.
`a_release_waits_for_a_plan_that_a_wiped_home_has_passed_on` holds what a fix must keep, and `a_plan_that_was_wiped_holds_no_release_back_once_it_is_submitted_again` shows the way out.
