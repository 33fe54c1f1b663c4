# Runs that end without a result

## The problem

Three faults had one cause: only a program's own failure was written down, and it always counted against the task.

| fault | before |
| --- | --- |
| Three of eight real nodes cannot read a calibration file | They looked idle, drew most of the work, and about 80% of 400 sound tasks failed for good |
| An output fits no disk (simulated) | 1,081 runs, with no end and no word; 61 where it fitted only the landers |
| A task takes its node down (real) | The node died at every start |

## The rule

Every run that the node did not stop itself is a failed run in the task's cell. It counts until its own node marks it
excused. Marks only grow, so this merges like everything else, and a task that had used up its attempts runs again by
itself. Only the node that failed judges, because it alone knows the order of its own runs.

### What shows that the node is at fault

| evidence | why not, or why |
| --- | --- |
| It fails tasks of a block that others finish | A rover with spoilt frames fails its own tasks of the block. It would hand them on, and each node that took three would be blamed in turn. |
| A failure counts only on a node that has finished the kind | A plan whose program is broken would never fail, or only after trying every node, absent ones too. |
| **It fails three in a row, and another node finishes one of those same tasks** | Chosen. Spoilt inputs fail everywhere, so they blame nobody. |

That evidence takes a queue's wait to come, so a node with a streak is *doubted* at once. It still runs what it holds,
since a pause would delay sound tasks behind spoilt ones. But others give it only what no better neighbour can take,
and one task now and then as a probe.

The probes took three tries. The figures are failed runs in a test of 300 tasks on six nodes, three of them broken,
beyond the 144 that those were dealt:

| probes | failed runs |
| --- | --- |
| One in each round of sharing | 586. A node that fails at once is idle, says so, and so starts another round. |
| The node asks for them, with a doubling rest | 209. |
| A blamed node rests again at its first failure | 134. A trace showed why: its word was paced like any fact, and its status was not, so probes kept coming. |
| That word is pushed at once, and only an idle node gets a probe | Under the test's bound of 60 |

### A node that goes down

| how a start learns what was running | cost |
| --- | --- |
| Every job waits for an fsync of its name | A disk round trip for each task, which is more than a brief task takes |
| A list that nothing waits for | Nothing, but a task that kills at once is never on it |
| **That list, and the first 1,024 jobs after a crash wait for it** | One more death at worst |

The lost run is written under the new start's name. With the old name, a rolled-back disk could mark as failed a run
that had in truth given a result.

Any node can go down under any task, so two lost runs are excused. After that the task takes every slot, and a loss
counts if the same node has lost it before. A task that always kills costs seven deaths in all. Counting the second
loss would cost four, but two power cuts during one long task would then cost it an attempt, and its neighbour in the
other slot too.

Seven was not proof either. One swarm seed, with 42 crashes among tasks of up to nine minutes, lost a sound task seven
times on three rovers, and it failed for good. While nodes go down that often, no count tells the two cases apart, but
time does. So any node that has seen the losses stand for three hours retries the task, once. A task that always kills
costs up to six more deaths then.

### No room

A plan is not refused for its `output_size`, which is only an estimate. After one run has shown the size, the task goes
to a neighbour with that much room, or waits for a node with a larger disk. If there is none it uses up its attempts,
so that it is seen to fail. A node that gains the room later excuses its run.

## Left

- A task that is given up on can read `failed` until the evidence arrives that excuses its runs.
- Streaks are by kind. A node that fails one block and finishes another of the same kind in between is not doubted.
