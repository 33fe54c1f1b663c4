# Ten million ready tasks killed a rover at every start

**Found by** a tester that is a model, with [a script](../../tests/bugs/ready-tasks-fill-memory/README).

**How it showed.** 20,000,000 tasks with no input took their rover to 2,402 MB.

**Cause.** The agenda kept duties by ranges, but listed each ready task in its lane and its group, and each short one twice more.

**Fix.** All those lists are sets of runs (crates/core/src/node/demand/task_set.rs). They give the same tasks in the same order.

**Test.** `tasks_that_are_ready_or_short` in crates/core/tests/growth/bytes.rs.

**Cost.** A change to such a set takes two searches where it took one. That was not timed.

**Left.** A batch that has any input here counts them in four bytes a task, which no limit counts. Tasks whose neighbours are in other states take as much as before.
