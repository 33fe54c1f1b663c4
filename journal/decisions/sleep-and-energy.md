# Sleep and energy

## The problem

On real nodes, a task of 3 hours on a rover that was awake for 2 at a time gave no result in 12 hours of work, and the outlook said that it was on time.
With power cuts for shutdowns, it failed. `throttle 0` let a run go on for 2.5 hours.

## Decisions

| Question | Option | Verdict |
| --- | --- | --- |
| Where can a task finish? | By the learned runtime | Argued only. Nodes would differ on the hosts, and witnesses vote a task failed when it has none. |
| | **By the planner's runtime, as one more need** | Built. Placing, claims and refusal at `submit` came with it. The learned runtime only decides when to start. |
| A node is up in its stated night | It runs nothing | A reset clock could make every wake a night. |
| | It runs, but trusts a clock that says day | A clock one hour fast still refuses a task of 90 minutes in each wake of 2 hours, for good. |
| | **It trusts a clock that a neighbour or its own start bears out, and otherwise counts from its start** | Built. A lone rover that restarts at noon may waste one run. |
| A budget runs out | Suspend everything | A run that is suspended at 99% is lost at dusk, in every sol. |
| | **Start only what it pays for, and carry an overrun as debt** | Built. Only runs with checkpoints are suspended. |
| Which power cuts are excused? | Judge at the next start | The clock may be reset by then, or two months on. |
| | **Delete the list of running tasks around bedtime, and take a run off it at its first checkpoint** | Built, with no new record. |
| Leases | Add the longest sleep to each | Argued only. It needs no clock, but urgent work could not be claimed from a sleeper. |
| | **Cover the sleep if half of the time to the deadline is then left** | Built. It only lengthens. |
| How is a checkpoint declared? | A marker file, or a word on a pipe | A program that does not wait for the answer tears its own checkpoint. |
| | Renaming to one fixed name | `mv` moves the folder inside the last one, if the node has yet to take that. |
| | **Renaming to `complete-N`** | Built. The folder is in memory with the run's other files, and only the warden writes to the disk, so [runs stay sure](runs-write-to-memory.md). |
| The scrub | 6 hours, as before | A full rover of 64 GB reads 260 GB a sol. |
| | **7 sols** | 9 GB a sol. Unread rot lasts 29 times as long, and the promises count it as a loss until it is repaired. The swarm states 6 hours, as its calms must outlast a pass. |

## What stating the nights gains

`gen --regime nights-off --rovers 20 --grain 10 --sols 3`, seeds 1 to 3, in the simulator, without and with the `awake` key. All audits were clean.

| `--groups` | On time, without | With | Repeated slot time, without | With |
| --- | --- | --- | --- | --- |
| 10 | 8,565, 8,956, 8,471 | 8,563, 8,956, 8,471 | 0.73, 0.37, 0.83% | 0.61, 0.31, 0.66% |
| 20 | 17,096, 17,663, 16,929 | 17,092, 17,645, 16,918 | 1.90, 3.33, 3.78% | 1.02, 1.91, 2.56% |

So short tasks gain nothing in time, and lose up to 0.1%. The forecast already had the nights. Payload changed by -0.6 to +3.6%.
The rules were not measured apart. On real nodes, the manual's script finished a 3-hour task in two wakes, with a SIGKILL between them.

## Wrong guesses

- **That excusing stated sleep was enough.** A test on real nodes cut the power three times at other hours. The task had got further each time, and gave no result.
- **That the time limit could begin anew in each run.** A program that loops and makes checkpoints would never end. A checkpoint now carries its time.

## Open

- A task without checkpoints that takes far longer than its `runtime` is cut short in every wake, with no record.
- The outlook knows neither how far a checkpoint has got, nor what a node has spent. The ceiling and the roofline ignore `slot_hours`.
- A lone rover with a wrong clock and wakes of unequal lengths counts the ends of its shorter wakes as lost runs.
- The checkpoint of a task that ended elsewhere stays until newer ones push it out.

Suspending any kind, and pausing a task for its checkpoint, [gave wrong answers](pausing-a-run.md) and were replaced.
