# A task that followed a revision waited for good for a result that was released

**Found by** a tester that is a model, on real nodes.

**How it showed.** A revision took another plan's task along, whose other input had been released and deleted. Nothing made that again.

**Cause.** Only the results of the revised plan were looked at.

**Fix.** The revision makes such an input again, [if that is safe](revision-drops-own-held-input.md). Any other is sought, and if no node has it,
[the one function](../decisions/work-that-cannot-finish.md) that finds stuck tasks says so. Revising its plan with the same file then makes it again, and takes the readers along.

**Test.** `a_followers_input_that_was_released_and_deleted_is_made_again` in `crates/core/tests/nodes/revisions/followers.rs`,
`the_readers_of_deleted_results_are_stuck_until_their_plan_is_revised` in `crates/core/tests/nodes/dead_ends/obstacles.rs`, and [the script](../../tests/bugs/follower-waits-for-released-result/README).

**Wrong guess.** The first fix made every such input again, and [could delete its last copies](revision-drops-held-input.md).

**A third plan's input.** The search for a revision's kin went only downstream, so the maker of such an input was not among them, and the planner had to revise twice.
[The model planners](../decisions/the-api-in-the-simulator.md) met that in their first release. The search now also takes a plan that makes a deleted input, with its readers.
It does so only if that input can be made again, which it finds out task by task. Taking every maker would read a whole mission's plans on the node's thread, if each sol's map is built on the last.

**A maker that was kin already.** A second reader that is a model found that the search took the old readers only of a maker that was new to it. A maker that had been revised was kin already.
Its deleted result was then made again without a look at a reader that had finished weeks before, and could not be made again. That accepted result became outdated for good.
The search now finds the makers first, and then looks once for the readers of all that it has, back to the oldest maker.
`a_revised_plans_result_is_not_made_again_at_the_cost_of_an_old_reader` failed before.

**Cost.** The planner must revise a second time if the input was deleted before a task that still waits for it was submitted.
`a_followers_deleted_input_from_a_third_plan_is_made_again` tests the third plan.

## The search froze the node

A second reader that is a model timed the dry run of a revision on two real nodes, in a test build on a loaded machine. Each of its 200,000 tasks read one result of another plan.

| The inputs | CPU time of the node's thread |
| --- | --: |
| Not released | 0.13 and 0.19 s |
| Released and deleted | Over 18 s. The command gave up after 60 s, twice |
| The same, with the fix, once | 7.8 s |

**Cause.** For each name, the book's whole page was read and decoded, to learn where the item was born. That was 77% of the time.

**Fix.** A question keeps the births of each page that it has read. `a_revision_reads_each_page_of_its_deleted_inputs_once` counted 152 reads of 33 pages before.

**What is left.** Three quarters of the rest is the book's index, which is asked four times for each name. One scan of it under the plan's prefixes would spare that. A release build was not timed.
