# A release missed distant data that was saved only on rovers

A tester that is a model found it on real nodes. [Its script](../../tests/bugs/release-misses-data-on-far-rovers/README) shows it.

**Cause.** A lander of a large fleet told only of the starts of which it kept a pack.

**Fix.** It also tells of those that it knows to have a pack saved on rovers alone.

**Test.** The script.

**Cost.** More landers write the same small shard.

## Later data was called released

**Cause.** Every answer went by the name. After one release of a prefix, all later data under it read as released, its loss as a release, and a revision took it for deleted. That needed no large fleet.

**Fix.** `inspect/why/coverage` asks about the packs that held the name, on the shelf and in the book. A node that knows of none says only that a release matches. On that doubt it seeks the name, `get --follow` gives up
after its timeout, and a revision spares what might not be made again. It replaces nothing. A lost result is now sought and made again as a deleted one is.

**An option that lost.** Calling a result released if every known pack of its maker's start is covered. Its acceptance can arrive before its pack's tokens, and a restart moves an open pack to another start.

**Tests.** The five in crates/core/tests/nodes/names/later.rs fail if the name decides.

## A revision on a node that never had the result

**How it showed.** After that fix, such a node read a deleted result as it was. Its reader was stuck until a second revision, where 0.6.0 needed one.

**Cause.** A release covers packs, and nothing in the ledger says which pack has a task's result.

**Fix.** A release notes when the latest plan began of which it matches a result. A node that never had a result takes it for released if its plan began no later.
The note is one more entry of the horizon, so no stored type changes. A release of 0.6.0 has none, and goes by the name as it did then.

| Option that lost | Why |
| --- | --- |
| Make it again on any doubt | Every later result under a prefix that was once released would be replaced |
| A mark in each task's cell | A release of a sol would rewrite 100 filed batches, and send them to every node |
| Search for the data before drafting | A cut-off node could not revise, and a rover would fetch large results only to learn that they exist |
| Revise again by itself, once the task is found stuck | The corrected file is not kept, and one absent node holds the search up |

**What is left.** A plan that was under way at the release can have a later result made again needlessly, on a node that never had it. So can every later plan under a prefix that 0.6.0 released:
on real nodes, the same three revisions ran the same tasks with and without the upgrade. The result's readers run again too, but nothing is deleted and no answer is wrong.
A run's id does not tell its pack, so an exact rule needs one of the options above. `known_issue_so_does_a_node_that_never_had_it` is expected to fail.

**A release before the verdict.** The note first counted only accepted results. But a release also covers a saved one, which goes once it is accepted, and its reader was then stuck.
A second reader that is a model found that. `also_if_the_release_came_before_the_plans_first_verdict` failed before.

**Tests.** `so_does_one_on_a_node_that_never_had_it` failed before. `and_one_under_a_prefix_whose_earlier_results_were_released` guards against the first option.
