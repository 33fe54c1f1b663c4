# A task that followed a revision waited for good for a result that was released

**Found by** a tester that is a model, on real nodes.

**How it showed.** A revision took another plan's task along, whose other input had been released and deleted. Nothing made that again.

**Cause.** Only the results of the revised plan were looked at.

**Fix.** The revision makes such an input again, [if that is safe](revision-drops-own-held-input.md). Any other is sought, and if no node has it,
[the one function](../decisions/work-that-cannot-finish.md) that finds stuck tasks says so. Revising its plan with the same file then makes it again, and takes the readers along.

**Test.** `a_followers_input_that_was_released_and_deleted_is_made_again` in `crates/core/tests/nodes/revisions/followers.rs`,
`the_readers_of_deleted_results_are_stuck_until_their_plan_is_revised` in `crates/core/tests/nodes/dead_ends/obstacles.rs`, and [the script](../../tests/bugs/follower-waits-for-released-result/README).

**Wrong guess.** The first fix made every such input again, and [could delete its last copies](revision-drops-held-input.md).

**Cost.** The planner must revise a second time if the input is of a third plan, or was deleted before a task that still waits for it was submitted.
`known_issue_a_followers_deleted_input_from_a_third_plan_is_made_again` shows the first, and is expected to fail.
