# wait-fails-though-raw-input-exists

**Found by** a tester that is a model, on real nodes, in a trial of the fix for [wait-hangs-behind-other-plan](wait-hangs-behind-other-plan.md), which caused it and `wait-saved-fails-on-cancelled-supplier`.

**How it showed.** `wait` exited 1 for a task that was running. Another plan that made its input was cancelled, but the name was raw data too, or had a result that could be read.

**Cause.** The search asked only whether the plans that make a name had stopped.

**Fix.** A name that raw data is known to have blocks nobody. Behind another plan's readable result, a task is stuck only once it has run.

**Test.** `a_task_that_can_read_its_input_is_not_stuck_behind_the_cancelled_plan_that_makes_it` in crates/core/tests/nodes/dead_ends.rs failed before.

**Cost.** `wait` goes on if that result never reaches the task. A tester showed that for a released one (`wait-hangs-behind-released-cancelled-result`), which no longer counts since [runs are marked as deleted](accepted-on-deleted-run-has-one-copy.md).
