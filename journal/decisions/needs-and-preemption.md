# Tasks' needs, and pre-emption

## The problem

Every task took one slot of any node, so a program that needed 10 GB or four cores could only fail or
overcommit its machine. And with all 14 slots on two-hour tasks of priority 0, two steps of 200 s that were
due in 30 minutes were both late: each waited for a long task to end.

## Counting memory

| option | verdict |
| --- | --- |
| Round memory up to whole slots, and count only slots | One large task would idle cores that small ones could use. It is kept only as a task's *width*, by which the policy sees its work. |
| Count the memory that runs use now | The core cannot see it, and a run that grows later overcommits the node. |
| **Set aside what a task states, and hold the run to it** | The sum is known before anything starts, and the simulator checks it at every start. |

A task that states nothing gets its slots' part of the node's memory, so old plans run as before.

## Wide tasks

Taking whatever fits starves a wide task for as long as narrow ones keep coming. Waiting idle for it wastes
slots. The node does what batch systems call backfilling: it reserves for the policy's pick, and fills the gap
only with tasks that should end in time or are more urgent.

## Tasks that only some nodes can run

The first thought was to treat them as tasks whose program a node lacks, which are handed to a neighbour with
their inputs. That fails when no neighbour of the data can run them. So the token goes to a node that can, by
any carrier, and the inputs are fetched. Three other rules had assumed that any node will do:

- A claim needed the lead input, which might never reach such a node. It now needs only to know that it exists.
- A task had three attempts on three nodes, so one with a single node would have waited for ever. It now has its
  remaining attempts on the same nodes.
- A token followed its input back to a node that had already had its turn.

## Pre-emption

| option | verdict |
| --- | --- |
| Keep a slot free | It costs a one-slot rover everything, for work that may never come. |
| Stop the long task | It loses up to two hours each time. Kept for when memory is short, at most twice a task on a node. |
| Suspend for any higher priority | Suspended runs keep memory and their leases run on, for no gain where the deadline is far. |
| **Suspend when waiting would use a quarter of the slack** | The rest of the slack is for later steps, which carry the same deadline, and the way home. |

With it, both steps and all 28 long tasks are on time (simulated). The quarter was not tuned.

On ordinary sols, whose tasks take a minute or two, it changes nothing beyond noise. Simulated, one run each:

| sol, seed | on time | with `preempt=false` |
| --- | --: | --: |
| tactical, 2 | 151,900 | 152,002 |
| tactical, 3 | 143,885 | 143,898 |
| overload, 2 | 174,566 | 174,559 |

The synthetic program slept until a time, so a suspension cost it nothing and a rehearsal would have flattered
this. It now waits in `ppoll`, which the kernel restarts with the time that was left.

## Tasks that no host had the input of

Of 20,004 new swarm seeds, 17 stalled for good on a task with `nodes` or `cores` (simulated). Claims and sites had assumed that
a node with the input can run the task. With these four rules none of the 17 stalls.

| What happened | Rule |
| --- | --- |
| The input lay only on nodes that could not run the task, so none of them named a site | Such a node names itself once the lease has ended |
| The holder was lost, and a bid stood where the site should | A host claims from a silent holder without the input |
| A host claimed the task, and handed it straight back to the absent site | A claimed task fetches its input |
| The second run of a `verify` task waited at a site that was only a guess | A run or a claim shows that the input exists |

The first rule was added last. The other three alone ended 15 of the 17.

## Left open

- A node's load does not tell peers how long its running jobs have left.
- A suspended run is never handed to an idle peer.
- `cores` is counted, not enforced.
