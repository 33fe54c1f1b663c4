# A run that outlasts its lease is stopped, though its node is in contact

**Seen.** On a machine at five times its load, the demo's last map took three starts, and the console's test of it ran out of time in 3 of 8 tries.
The map is estimated at 3 s, and its deadline had passed. At 120 times the speed it really took over ten mission minutes.

The simulator shows it with six nodes that are always linked, and one task whose input comes two hours after its deadline.

| Estimate | It really takes | Runs | From its input to its result |
| --- | --- | --: | --- |
| 3 s | 10 minutes | 2 | 20 minutes |
| 3 minutes | 45 minutes | 5 | 2.5 hours |
| 3 s | 50 minutes | 12 | 6 hours, as at be076b66 |

The second is within the default time limit. The first took one run when its input came before the deadline.

**Cause, by reading.** A lease is not extended while its task runs. An idle neighbour claims the token when the lease ends, and the holder then stops the run.
Each claim allows twice as long as the last, so the task does finish.

A trace showed more. The first claim came 144 s after the run began, since the lease had ended hours before the input came. And the claimers took a linked holder for silent:
once a plan is overdue, news comes every ten minutes, while an idle heir waits for a sixteenth of the deadline.

| Option | Verdict |
| --- | --- |
| Count no linked holder as silent | It does not help two hops away, and an idle node also claims from a holder that it hears, if the lease ended long ago. Argued only |
| Let the run go on without its token | The result comes on time, but each idle node in turn starts a copy. Argued only |
| The holder claims its own token as the lease ends | Built first. A claim gives up on the unsaved results of earlier epochs, so every task ran twice until the run moved to the new epoch too. Even then, a cut-off side's renewals outranked the other side's claim, and a task failed beside its sound result |
| **The holder adds a lease, in the same epoch** | Chosen. A claim already waits for every lease that is known. A node that has not heard of this one may claim, as it could before |

Each lease is as long as the run so far, so a run of 50 minutes takes nine or ten. A lost holder's task waits for at most that long again, and a hung program ends at its time limit.
A node with other work ready first waits for twice the estimate, or each task of a late backlog would get a cell of its own. Tasks that are not yet due are left alone, since they are claimed only from a holder that is missed.

Each row above now takes one run. `a_linked_holder_finishes_a_run_that_outlasts_its_lease` has three such cases, and the test after it loses the holder.

## What is left

A tester that is a model saw a hung program end at its time limit on real nodes, and its task move on. It found two faults.

**A frozen warden kept its token.** The warden enforces the time limit, so while that process was stopped, the node added leases without end. 0.6.0 lost the token, and finished.
The core cannot simply stop at the limit: that is in real time, leaves out pauses, and begins again with each start within a run. At 120 times the speed, the demo's map would lose its lease again.
So the runner looks at a run's warden every two time limits, and continues it if it is stopped. The warden then ends the run as after any standstill.
[The script](../../tests/bugs/frozen-warden-keeps-its-token/README) shows the case. No signal frees a warden that a debugger or a cgroup's freezer holds, so at the same look the node kills that one, and the run does not count.
`pauses::a_run_ends_though_a_debugger_holds_its_warden` and its twin for a freezer failed before. The second only stages the cgroup's files. To kill any warden that has used no processor time was argued, but one that waits for a slow disk looks the same.

**A task fails beside its sound result.** This needs no added lease. One side of a cut has an unsaved result, and the other has claimed the task in a higher epoch and failed it on three nodes.
When they meet, the claim gives up on the result, and the witnesses give up on the task before the bytes have crossed. That [has since been fixed](known-task-fails-beside-sound-result.md).
