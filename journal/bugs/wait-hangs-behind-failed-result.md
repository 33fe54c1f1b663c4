# wait-hangs-behind-failed-result

**Found by** a tester that is a model (planner), on real nodes at a728b13.

**How it showed.** A task ran on the provisional result of one that later failed. It stayed `saved`, `tasks --stuck` did not list it, and `wait` never returned.

**Cause.** Only waiting tasks could be stuck.

**Fix.** The search for stuck tasks goes through every task that is not finished, in `status`'s plan and in `why`.

**Wrong guess.** Adding them to the API's `stuck` count would have made `wait --until saved` count them twice, as saved and as stuck, and give up while other tasks were running. They have counts of their own, `local` and `saved`.

**Test.** `a_result_that_was_built_on_a_failed_task_is_stuck` in crates/core/tests/nodes/dead_ends.rs.

**Cost.** None.
