# wait-hangs-behind-other-plan

**Found by** a model that went through [the manual's limits](limits-of-the-manual.md), on real nodes. The manual stated it.

**How it showed.** A task read a failed task of another plan. `why` called it stuck, and `wait` never returned.

**Cause.** The search for stuck tasks had a snapshot of one plan. And the clients asked for it only when that plan's own counts had a failure.

**Fix.** The snapshot takes in the plans that may supply it. A name of another plan blocks its readers only if every plan that makes it has stopped. `wait` asks again every 3 seconds, and Python whenever the counts stand still.

**Test.** `a_task_is_stuck_behind_the_stopped_tasks_of_other_plans` in crates/core/tests/nodes/dead_ends.rs failed before.

**Cost.** Those further requests, each a pass over the plans' tasks away from the node's thread.
