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

**Open.** A revision on a node that never had a deleted result reads it as it is. Its reader is then found stuck, and a second revision makes it again. 0.6.0 needed only one, since it went by the name.
`known_issue_so_does_one_on_a_node_that_never_had_it` is expected to fail. A second reader found no exact test for such a node: the option above says nothing once the maker has made any later pack, and to run the task
on a mere doubt replaces good results again. It would take a fact in the task's cell, or a search before the revision is drafted. A plan's home has had its results, and is not affected.
