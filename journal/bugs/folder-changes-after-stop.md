# A node's folder changes after the node has ended

**Fixed, but for a kill during a run on the disk.** A copy of `data/` straight after a stop or a kill could meet files that vanished.

**Cause.** A warden removed its slot's folder when its socket closed, which is after the node has gone. That was rare until every node with a command kind started a warden at once.
A slot on the disk also always held a link to `/proc`, which a backup that follows links would have copied.

**Fix.** The node makes and removes the folder, and waits for its wardens before it exits. After a kill the folder stays until the next start, as after a power cut.
The link exists only during a try that needs it. `descendants::none_survives_the_node` shows all three.

**What is left.** After `SIGKILL`, a task that runs on the disk writes until its warden has woken and killed it. The warden also ends what it was doing: laying out inputs, storing an output or a checkpoint, or clearing up.
All that is under `data/work`, which [a backup](../../docs/operating.md#back-up-and-restore) leaves out.

| Option, all argued | Verdict |
| --- | --- |
| The warden gets `SIGKILL` at its parent's death | The parent is a thread. And without namespaces, nobody would end the task's descendants. |
| The kernel signals the warden as a pipe of the node closes | The first process of a namespace would ignore that. |
| Slots outside `data/` | An output could no longer be moved into the store. |
