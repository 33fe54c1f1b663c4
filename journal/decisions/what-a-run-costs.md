# What a run costs

## The problem

In 0.6.0 tiny tasks ran at 1,200 a second on four slots, a plan of one task could take 5.7 s, and watching a task that only slept took 6.4 ms a second.
The aims were 3.5 times that rate, 50 ms and 0.5 ms. **None is met in full.**

## Tiny tasks

A trace showed 250 `statx` calls on `/etc` at the end of each run, a seccomp filter installed for each, a round trip to the keeper, and three new threads in the node.

| Step | Changes |
| --- | --- |
| First | Folders' times vouch for `/etc`. The filter lies on the warden. The keeper's state is read, not asked. Threads are used again, and a job looks at its program while it waits for its slot. |
| Second | The warden stays on the task's processor for 10 ms. Empty and unchanged folders are not listed or reset, and links in `/etc` are not followed. |

Release builds in turn on 32 idle cores, with default settings. The changes within a step were not timed apart, and each build has other work in it too.

| | Tasks a second | Processor time a task, ms | Of which in the nodes |
| --- | --- | --- | --- |
| 0.6.0, which runs each twice | 1,288; 1,228; 1,260; 1,202; 1,188; 1,129 | 4.1 to 4.7 | 2.2 to 2.6 |
| First step | 1,862; 1,848; 1,804 | 3.1 to 3.3 | 1.2 to 1.3 |
| Second step | 2,028; 1,957; 1,781 | 2.7 to 3.1 | 1.0 to 1.1 |
| HyperQueue 0.27, once | 426 | | |
| The floor: `bench/floor.c` on four slots, once | 21,600 | | |

That is 1.65 times 0.6.0, and a tenth of the floor. The second step's ranges overlap with the first's. HyperQueue is its Python package, whose worker forks an interpreter.
A model had earlier measured 905 a second for it on a busy machine, so do not take 426 for its best.

My wrong guess was that wardens lost their time by moving between idle cores. Keeping all processes to eight cores gave 2,058.

**What stands in the way.** A profile of the idle machine gave wardens and tasks 64% of all time:

| Part | % |
| --- | --: |
| `clone`, page faults and installing a seccomp filter | 19.0 |
| The program itself, with its `execve` | 7.4 |
| `statx` | 5.5 |
| The warden's own code | 5.4 |
| Entering a Landlock domain of 250 rules | 4.1 |

The first row is a listener and a teller for every run. The busy machine on which I traced, with Linux 7.3, makes neither, so I found it last. The likely cause is that
before Landlock ABI 9 the warden holds up each `connect`.

**Third step.** The teller was a fork of the warden, and now shares its memory. This is another measure: `bench/run results` on eight slots, with Linux 6.18, five runs each in turn, built without link-time optimisation.

| | Tasks a second | Processor time a run of 50,000, s |
| --- | --- | --- |
| A fork | 3,788; 3,657; 3,871; 3,890; 3,846 | 168 to 182 |
| Shared memory | 4,443; 4,843; 4,891; 4,976; 4,611 | 140 to 164 |

The medians differ by 26%. That suggests about twice 0.6.0, which was not timed again. Each run still installs a filter and starts a teller.
One listener for each warden would end that. But a process can have only one, so it would have to be closed at the first run that holds more. And a lasting teller would have to be left out of every wait for the task's end.

## A plan of one task

A warden takes 40 ms or more to set itself up. So the process that finds out whether runs are sure is now a real warden, and stays.
A node's later plans took 12 to 37 ms. Its first took 40, 41, 49 and 57 ms, and 120 and 142 ms in the first start after a build. A further slot still sets its warden up at its first run.

## Watching

If no process of a task has used the processor since the last check, the task has changed nothing. So the warden reads their clocks every 100 ms, and checks only if one has moved.

| For each second of a sleeping task, ms | Warden | With the node |
| --- | --- | --- |
| 0.6.0 | 5.4; 5.5; 5.4 | 6.3; 6.5; 6.3 |
| Now | 0.6; 0.7; 0.7 | 1.5; 1.6; 1.6 |
| [A later build, on a quiet machine](../runs/costs-at-real-size.md) | | 1.4; 1.3; 1.6 |

What is left is waking: ten times a second in the warden, at 60 µs each, and about sixteen in the node. So those ten alone are **the floor** while a task that wakes is seen within 100 ms, and they are over the aim. A busy task is still checked in full, with one search for its processes in place of three.

| Option, all argued | Verdict |
| --- | --- |
| Back off to 2 s | A task that wakes could fill the memory meanwhile. |
| A timer on each process's clock | It fires only at a tick, so a quick fork of a greedy child goes unseen. |
| A cgroup's events | Most nodes have no cgroup of their own to divide. |
| Let the node rest during a run | It would not make room in time for a run on the disk. |

An outsider's `prlimit` could be seen by `fentry` on `security_task_setrlimit`. The kernel at hand refused root that kind of program, so it was not built. A function also takes only 38 of them.

## The runner's size

It was to end under the 6,895 lines of 0.6.0, and has about 9,000. Keeping inputs and the rest of this page added more than they deleted.
I found no cut of that size that keeps the guarantees. The large parts are the sentry, a reopened standard output, runs on the disk, and held calls for nodes without namespaces.
