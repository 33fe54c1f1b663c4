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

**Not tried.** The holder could claim its own token as the lease ends, or a node could leave an overdue task to a linked holder that says that it is running it.
The second must not let a hung program keep its task past the time limit.

`known_issue_a_linked_holder_finishes_a_run_that_outlasts_its_lease` is expected to fail.
