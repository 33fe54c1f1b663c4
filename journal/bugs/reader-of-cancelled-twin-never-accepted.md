# reader-of-cancelled-twin-never-accepted

**Found by** a tester that is a model, on real nodes, before the release of 0.4.0.

**How it showed.** Two plans made `mesh`, and a third built `map` on the first one's provisional result. The first was cancelled, and the second accepted the same bytes. `map` stayed `saved` for good.

**Cause.** `ground` waits for the one task that a lineage names.

**Fix.** Such a run is *passed over*: until it is grounded it does not count as a result, so the task runs again, on the accepted input. Its votes stand. A witness that voted for it also
votes for a grounded run that is known to be the same, so it still backs one result.

**Options that lost.** Grounding the run on the other plan's bytes needs no second run, and breaks promise 3. A cut-off group can accept other bytes for the first plan's task and refuse the run,
which frees its votes for a second result. Refusing the run fails in the same way.

**Test.** `work_on_the_result_of_a_cancelled_task_is_accepted_once_its_equal_twin_is` in crates/core/tests/nodes/names/sources.rs.

**Wrong guess.** The first fix passed by the order of the plans' ids alone, as nothing judged the reader again when the second plan became known. The test now tries six pairs.

**Cost.** One more run of each such reader, also where the first plan is only slower. The mark is `EXCUSED`, which only failed runs had.

**If the accepted bytes differ** from those that the run read, it needs the cancelled task's verdict. It now counts as stuck behind that task: `inspect/ties` reads from the run's lineage
which task it was built on. Retry that task, or redo the reader. `work_on_the_result_of_a_cancelled_task_ends_though_its_twin_differs` failed without this.

**If the reader has a second run** that was not built on the cancelled task, nothing was said, because that run seemed free to win. It is not while the first has the votes.
`ties` now leaves such a run out, by the rule that finds split votes (`TaskCell::is_held_by`). Only votes for the tied runs count there, so two other runs that have yet to be compared do not make a task stuck.
`a_task_ends_or_is_stuck_though_only_one_of_its_runs_was_built_on_a_cancelled_task` in the same file failed before.

Such a task is stuck, and not accepted. Its votes bind until the run is refused, and it may be refused only once the cancelled task has a verdict, since a cut-off group can still accept both.
Only a node that has the reader's result can tell, as its home does.
