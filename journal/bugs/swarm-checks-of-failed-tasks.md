# The swarm took late news for a finished task, and excused too much

**Found by** the swarm, with seed 72000309, and by a model that reviewed the checks and had not written them.

**How it showed.** A `verify` task with one saved run failed for the third time at 191,421.918 s. The check looked at 191,422 s, before the failure had left that node.
One node said `failed`, and the next still said `saved`, which the check took for a task that had finished. The nodes were right. Seeds 1073000477 and 1073000486 failed in the same way, in the instant of the report.

**Fix.** In the instant of the first report only, the check passes over a node whose task is open and has no run or mark that the reporter lacks. Ten minutes later that node must agree.

**Three checks were too lenient, and are tighter now.**

| Check | Before | Now |
| --- | --- | --- |
| A failed task does not finish | Passed over if one of its nodes had ever been at fault, for any kind | The node must be at fault for that kind, at some time from ten minutes before the report on |
| Progress and disks | An hour's look was skipped if a node was restarting. The last look was taken without it, so what only it held was not asked for | The look waits for the node, and fails if it stays down for ten minutes |
| `a_task_that_never_gives_a_verdict_fails_and_its_neighbours_finish` | No bound on the runs of the retrial | At most 3, or 6 if each takes its node down, and none in the 30 hours after |
