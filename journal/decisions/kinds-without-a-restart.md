# Other kinds on a running node, and versions side by side

On real nodes, adding an unrelated kind restarted a run that was 80% done, and a raised version failed both open
repeats of a daily plan. A node took up every fleet file by starting again, and a fleet had one version of each kind.
With [bundles](bundles.md) a rollout would have cost two starts: one for the file, and one when the bundle is whole.

| Option | Why not |
| --- | --- |
| Put the start off until the runs end | A node with several slots is never idle, and draining them wastes as much |
| Keep the processes over a start | A run's id names its start, and the core would have to adopt jobs that it did not make |
| Change any part of the fleet in place | Nodes, roles and witnesses are built into tables all over the core. They change seldom, and still take a start |
| **Change only the kinds in place** | Chosen. The core reads them afresh nearly everywhere |

Only the last was built. A start had been doing five things unseen, and each is now done on purpose:

- It told peers which programs the node has. That is now a message of its own.
- It ended the runs of the old definition. A job now keeps the kinds and the guard that it was made under, and the engine
  changes them only between steps. Otherwise a job for version 1 could have run version 2, which is a wrong answer.
- It forgot which holders had been heard of. A task of a dropped version fails only once its holder has been heard of
  since the change, as it may be running on the earlier file. That now counts from the change.
- It forgot streaks of failures. Those of changed kinds are forgotten, and each version has its own.
- It worked out again which plans only some nodes can run.

## A fault that empty results showed

Closed gates end in no time, so the swarm began to meet jobs that are handed over ahead beside suspended ones. A job that
was resumed in a step was announced only at its end, after a job that was meant to wait had taken its slot. The node ran
four tasks on three slots (seed 2301000028). A resumption is now announced before any such job.
Such a job could also overtake one that waited for the disk (seed 2301000054), so the gate now keeps it behind.
