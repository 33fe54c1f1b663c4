# The machine that a task sees

A model ran ordinary science programs as tasks. A seeded dot product flagged 13 of 20 tasks, since OpenBLAS split it by each node's processors. Java, with 20 MB of live data, was killed at a limit of 500 MB.
Ghostscript's A4 page was accepted as Letter, and Python 3.14's pools failed before Linux 7.1.

## Threads and memory

| Option | What came of it |
| --- | --- |
| Variables | Kept. They work on every node, and are the only way to size a heap. `OPENBLAS_NUM_THREADS` and `MKL_NUM_THREADS` are left out, or they would overrule a kind's `OMP_NUM_THREADS`. |
| Files mounted on `/proc/meminfo`, `/proc/cpuinfo`, `/proc/stat` and `cpu/online` | Kept, for `os.cpu_count()`, `psutil`, `os.cpus()` and `detectCores()`. With these two, a task of 1 core still had `sched_getaffinity` give 32. |
| The processors that a task may use | Kept, since it reaches runtimes that no list names. |
| `RLIMIT_RSS` | Kept. Linux ignores it, but `sort` sizes its buffer by it. |
| A cgroup for each run | Argued. Runtimes would follow it, but a node has none unless it is delegated one. |
| Answering `sched_getaffinity` and `sysinfo` in the warden | Argued. A signal can fail a call that is held up. |

A pinned task cannot be moved by the kernel. A table of processors in the node would know nothing of suspended runs or of other programs. So the warden trades
a busy processor for an idle one twice a second. A lone task thus hops about.

At first a task started where its warden was woken. A second model sampled four busy tasks in a set of four processors, under a load of 90, and counted the distinct processors for each task.
A trade needs an idle processor and a second's time, so they stayed piled up. Now each warden locks a byte of `/dev/full` for each processor, and takes those with the fewest locks.
That file is common to all nodes and users of a machine, and a lock ends with its holder. What pinning costs in time has not been measured.

| Case | 0.6.0, unpinned | Where woken | By locks |
| --- | --- | --- | --- |
| Four slots, tasks of 8 s | 0.99 | 0.74 | 1.00 |
| Four slots, tasks of 0.3 s | 0.87 | 0.73 | 1.00 |
| Four nodes, tasks of 8 s | 0.96 | 0.75 | 1.00 |

Under `try`, on 32 processors, tasks of 1 and 3 cores got just that many threads from OpenBLAS, OpenCV, ONNX Runtime and joblib. Java 17 and Node.js 20 took heaps of 205 and 213 MB under a limit of 300 MB.
The variables for Go, .NET, Julia, Numba, ITK and Rayon were not tried with those runtimes.

## Settings

| Option | What came of it |
| --- | --- |
| A longer list | The next program is missing from it. |
| All of `/etc`, left to the modes | A task of a root node could read `/etc/shadow`. |
| **What every user may read** | Chosen. Landlock can only allow, so the warden searches for the rest, and again once the search is 200 times as old as it took. |

`/var/lib` also holds services' data, so only folders with a namesake in `/usr/share` count. Debian's R and Ghostscript then ran as they should, and fontconfig and ImageMagick gave what they give by hand.
A run is given up if a file of `/etc` is replaced under it, but not one of `/var`, which daily jobs rewrite. Checkpoints still go by a short list of settings, since a machine that changes one at every start
would never finish a long task.

## What was refused

Landlock tells only the audit log, which needs root. To hold up every opening of every run would let signals fail them. So only a try that does not count is watched: one of 5 seconds after a failure, and the second run of `try`.
A run that ends well on a node tells nothing. Nor does a `socket` call that the filter refuses outright.

## Sockets

A warden already had a network namespace, so a loopback was one call. It keeps no closed connections, or a fixed port would be in use for the next run. Named Unix sockets go by the file system, and a read-only mount
does not stop a connection. Covering the machine's sockets with mounts would miss new ones, and needs namespaces. So before Landlock ABI 9 the warden holds up `connect`, and allows only a path that the task may write to.
A hostile program could swap the path meanwhile, against which the sandbox is no boundary anyway. Datagram sockets of Unix stay refused, since each message can name another.
