# cancelled-verify-shown-as-saved

**Found by** a tester that is a model (planner), on real nodes at a728b13.

**How it showed.** A `verify` task was cancelled during its second run. It stayed `saved`, `wait` never returned, and `retry` counted no task.

**Cause.** Any result hid a cancel, also one that could not be accepted without a further run.

**Fix.** One function, `Chances::dead_end` in crates/core/src/node/inspect/stage.rs, asks whether a task needs a further run, and whether that run can come. `status`, `wait`, `why`, `tasks` and the outlook all read it.
It changes what is reported, and nothing that is stored or run.
A task is `cancelled` if it is cancelled and its results are not enough: unconfirmed where two runs must agree, or unsaved on a retired node.

**Test.** `a_task_that_is_cancelled_before_its_second_run_is_cancelled` in crates/core/tests/nodes/dead_ends.rs.

**Cost.** `wait --until saved` now exits 1 for such a task, where it exited 0.
