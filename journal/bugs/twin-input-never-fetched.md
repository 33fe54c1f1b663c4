# twin-input-never-fetched

**Found by** a tester that is a model, on real nodes, first under a random load.

**How it showed.** Two plans had accepted equal bytes under one name. A node with only the first plan's copy served it to readers, but never ran the second plan's task on it, and never fetched the other copy.

**Cause.** Asking for a name took a known twin for enough, and starting a task did not.

**Fix.** Both use one test, `is_twin_of`.

**Test.** `a_task_runs_on_the_equal_twin_of_its_input` in crates/core/tests/nodes/fetches.rs failed before.

**Cost.** None.
