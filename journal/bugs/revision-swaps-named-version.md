# A revision swapped a version that a planner had named

A tester that is a model saw a task that compared `map@A` with `map@B` read `map@B` twice after another of its inputs was revised.

**Cause.** A follower's inputs lost every tag, and the readers of every version were taken along.

**Fix.** `revisions/reading.rs` asks the task as it was written, for revisions, redos and `--latest`. Going by the tags that the reader's plan has added would not do: a redo records none, so it would have stopped following. It is traced to the task that it repeats.

**Test.** `a_task_keeps_the_versions_that_it_names_and_so_does_its_redo` in crates/core/tests/nodes/revisions/named.rs failed without the fix.

**Cost.** A task that names an unfinished version is stuck once that is replaced. A node that lacks the original of a redo takes the redo's tags for named.
