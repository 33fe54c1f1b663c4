# withdrawn-skipped-task-refuses-gather

**Found by** a tester that is a model, on real nodes, before the release of 0.4.0.

**How it showed.** A planner withdrew a prefix that took in a skipped task. A gather that had done without that task was refused as built on it.

**Cause.** Tracing stopped at a skipped task that it reached, but started from one that was withdrawn.

**Fix.** A skipped task without a result is no cause either. It becomes one if it is revived.

**Test.** `a_gather_does_not_stand_on_the_inputs_of_a_task_that_was_skipped` in crates/core/tests/nodes/names/verdicts.rs now withdraws the skipped task too.

**Cost.** None.
