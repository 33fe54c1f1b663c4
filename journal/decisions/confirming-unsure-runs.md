# Confirming an unsure run

**The problem.** Some hosts cannot rule out that a program's write failed unseen, so its output may be cut. Such a run must not be accepted alone, and no plan that ran before may now be refused or stall.

## Where "unsure" is written

| | Outcome |
| --- | --- |
| A mark on the run (the first design, and built) | Lost, on reading. Any holder of the pack marks a run as saved and grounded from its manifest. If the maker's own fact is late, or lost with its disk, witnesses see a firm run with no mark, and accept it |
| A mark for *sure* | Safe, but every ordinary run would wait for its maker's fact, or be run again |
| A field of the lineage | Safe, but it changes the manifest, and each place that marks a run must copy it |
| **The top bit of the run's id** | Kept. No node can hear of the run without it. No format changes, and a sure run takes the same path as before |

## Who makes the second run

`verify` needs two nodes, so with it a cut-off rover, a task with one host and inputs too large to move would all stall. Always repeating on the same node never stalls,
but a program that fills the disk by itself is cut at the same byte twice.

So a neighbour that seems fit has a turn: the length of the run, and at least 30 s and twelve beats. Then the node runs the task again itself. With no such neighbour it does so at once.
That one time limit covers every reason why a handoff may never happen. A token that a neighbour took and was lost with comes back by an ordinary claim.

If the two differ, the task is flagged and needs two that agree. One node's runs count apart only while no other node has given a result. I first let every unsure run count by itself,
which is a shorter rule, but a node that always cuts an output alike then outvotes a sound one. So two hosts that disagree, with no third, fail the task, as under `verify`.

**What is left.** Two runs on one node that are cut at the same byte are accepted. A program whose output differs from run to run now fails on an unsure host, unless its kind has `checks_writes`.

## A lost run is not taken to have lacked room

The driver now measures what did not fit. So the guess from the planner's estimate is deleted, with [the wait that it caused](../bugs/lost-run-counts-as-too-large.md).

**Tests.** crates/core/tests/nodes/unsure.rs, the hostile schedules with five unsure nodes of six, and crates/sim/tests/sim/unsure.rs, which cuts one output in twenty.
With the rule taken out, six of the seven scripted tests fail, and so do the schedules. On four real nodes with the sandbox off, a task that any node may run and one with a single host
each ran twice. One whose first output was cut ran three times on its only host, and the whole output was accepted.
