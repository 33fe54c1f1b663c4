# Pausing a run

**The problem.** A model that tested [sleep and energy](sleep-and-energy.md) on real nodes got five wrong answers, each accepted after one run.

| Case | Accepted | Right |
| --- | --- | --- |
| `timeout 15 step \| wc -l`, suspended for 17 s | 10 | 40 |
| `python3 -u` blocked on a pipe, suspended by a throttle or for a checkpoint | 65,537 bytes | 1,000,000 |
| A step catches an outside `SIGTERM` just after a checkpoint, in one try of six | `cut` | `whole` |
| A `readable` file changes between two runs of one task | Half old, half new | Either |
| An earlier task of the slot set a default ACL | Mode 600 | 644 |

We had taken `SIGSTOP` to be invisible. Giving way to urgent work has used it since 0.3.0.

## Throttles and urgent work

The options were argued, and only the last was built.

| Option | Verdict |
| --- | --- |
| Hide the pause | The cgroup freezer wakes a blocked write as a signal does, and needs a delegated cgroup. A time namespace's offsets are fixed once a process is in it. |
| Look for timers and blocked writes in `/proc` | A write shows there. A deadline that the program keeps by reading the clock does not. |
| Spare a task of one process | It can have timers, and threads with a pipe between them. |
| A suspended run is unsure | Two runs under a daily throttle are cut at the same 65,537 bytes, and confirm each other. |
| The same, and the second run must have no pause | That run is sure by itself. So the first is worth nothing, and to resume it costs more than to kill it. |
| Let `checks_writes` cover it | A short write has not failed, and the key says nothing of timers. Kinds that have it today would stay wrong. |
| Let the run finish, as 0.4.0 did | Right, but `throttle 0` would save no power for hours. |
| **Suspend only a kind that says `suspendable`, and stop the others** | Right by default. Built-in and synthetic programs have the key. The simulator breaks off if any other kind is suspended. |

A task that is stopped must still end. Urgent work used to stop a task at most twice, for its memory. Now that stops are the usual way, two steps of an
urgent chain could use those up in a minute, and the third would wait for hours. So the bound is the time lost: one runtime, with each stop counted as a sixteenth at least.
The worst case is still under two runtimes. Simulated, under a throttle of 8 hours a day:

| Task | Ends after |
| --- | --: |
| 30 hours | 78 hours. Its third run ignores the throttle |
| 100 hours, with checkpoints | 148 hours, and obeys every throttle |

Reading the code showed another fault. A job that is stopping keeps its cores until the driver answers, so a throttle from three slots to two would have stopped all three.

## Pauses from outside

A `SIGSTOP` from outside does the same harm as ours. It first made the run unsure. A second model that tested it then got 65,537 bytes accepted in three ways:
by freezing the node's cgroup for 0.2 s, by stopping a kind with `checks_writes`, which drops every doubt, and by stopping two runs alike.
The table above had the last two already. So a paused run is now given up, as one is during which the kernel killed for memory.

| How to see a pause | Verdict |
| --- | --- |
| A gap in the clock | It misses a short freeze, which cuts a write as well as a long one. Kept for hypervisors, which cut none. |
| `epoll_wait` in the warden, which a freezer ends with `EINTR` | The warden is busy for some percent of the time. |
| The same in a thread of the node | To stop only the node would cost runs that never stood still. |
| **The same in the keeper** | It has nothing else to do. A run costs one more round trip. |

The price: a machine that is suspended during every run of a task fails that task, with a log line that names `suspendable`.

## Checkpoints

| Option | Verdict |
| --- | --- |
| Delete the pause, as the model that found the fault proposed | The task would run unchecked during the warden's fsync, and steps that begin then would go untraced. |
| **Copy in a helper process, and ask the follower without ending it** | Built. The number is read before the checks, so they cover all that led to it. |

A copy is dropped if its folder changes. So a program that deletes each checkpoint sooner than it can be read gets none kept.

To tie a checkpoint to its libraries, the warden walks the readable folders before the run, and keys the hash by each file's name, size and times.
Hashing contents would read a whole Python installation at each start. Size and modification time alone miss `cp -p`, so the time of change counts too.
The first version left out `/sys` by its path, and so missed everything under `/tmp`, which the warden mounts aside there. It now goes by the type of file system.

A kill counted against the task for a second after its first checkpoint, because no message waited for that commit. The daemon now asks for it.
A checkpoint's file now names its task, and the daemon deletes it once that is accepted, skipped, failed or cancelled.

## Reused folders

| Option | Verdict |
| --- | --- |
| New mounts for each run | A Landlock rule binds to an inode, so each run would build its sandbox again. |
| Deny the calls with seccomp | Programs that use attributes on their own files would break, and it does nothing without the sandbox. |
| **Reset each folder after a run** | Mode, group, times, inode flags and extended attributes, for four more calls on each of six folders. |

Going through what else a slot keeps showed one more channel: all tasks shared one opening of `/dev/null`, with its flags and locks.
A slot's folder also drops the ACL that it inherits, so an operator's default ACL no longer changes the modes of inputs.

## A third run

On a task's only node, an unsure run and a sure one that differed were a dead end, since a node could outvote only a set of runs that were all unsure.
It may now run again if any is unsure. Its repeated result counts if every sure run gave it, so a program that is not repeatable still fails.

## What is left

[What a check cannot see](what-a-check-cannot-see.md) closes most of the second item. The third is a limit that the manual states.

- An update of the system's folders between two runs is not seen, unless they are named in `readable`.
- An outside `SIGSTOP` of only an untraced step goes unseen, and so does one of only the first process after the last check.
  So does a hypervisor's pause of under 5 s, or one that falls within a check.
- Lost time is counted in memory. A task that is throttled in every start of its node, and has neither key nor checkpoints, never ends there.
- A task that is stopped may be handed to a neighbour, which has no checkpoint of it.
- Process ids and inode numbers go on from run to run. Without namespaces, a task can `renice` its warden.
