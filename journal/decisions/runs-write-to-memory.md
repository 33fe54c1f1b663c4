# Runs write to memory

## The problem

A program need not notice a failed write, and the node could only poll for one. Four kinds of cut output were accepted:

| Cause | How it was known |
| --- | --- |
| Others fill and free the disk between two checks, or the task's small files do | Three tests of known issues |
| The file system is out of inodes | A test of a known issue |
| The kernel's file limit kills one writer of a script | Real nodes, with no fault and default limits: `dd seek=5G && echo second` |
| The kernel kills one process of a script for lack of memory | Read |

## The rule

A run's files lie in a tmpfs whose bound no task can reach, and no file limit is set. A late check can then only let a task overshoot. The
warden alone writes to the disk, and checks that. A run that cannot have this is *unsure*, and takes an equal second run unless its kind
checks its writes. A run during which the kernel killed for memory is given up, not made unsure, since a second would be killed at the same step.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| Which runs use the disk? | Those whose output limit is above 256 MB and their memory limit, with the expected output added to what the core sets aside | The plan, not built. With nothing stated the memory limit is 4 GB, so a node of 2 GB would keep 3 GB of scratch files in memory, and lose every run of a task that used to work. |
| | **Files count toward the run's memory, and toward its part of half the machine's. A run that outgrows either starts again on the disk.** | Built. No task that fitted before fails, a generous limit costs nothing, and the core needs no change. |
| Which count of kills? | `/proc/vmstat` | A neighbouring container that is often killed would cost every long run. |
| | A warden that the kernel kills first | Argued only. The kernel may pick its next victim before the task's memory is free, and that may be the node. |
| | **`/proc/vmstat`, and if that rose, the count of the node's cgroup** | Built. The usual run reads one file twice. |
| How is a full disk told? | A count of free inodes | [Suspected of stopping a whole host](../bugs/history-test-on-another-host.md). |
| | **Free bytes if the file system reports a size, and a trial write** | Built. It covers quotas too. A file system that reports no size used to count as full. |

Every choice that depends on the host is a rehearsal in a child process, on the slot's own folder. What fails there makes runs unsure, and throws none away.

## Wrong guesses

- **That a second run could replace the count of bytes written.** It was deleted, as planned. Then two real nodes with disks of 100 MB and no sandbox ran
  `head -c 120M /dev/zero > f && s=second; rm f; echo $s last`. Both runs were cut alike, and the wrong output was accepted, where 0.4.0 accepted
  nothing. A second run catches chance, and not what the task does to itself. So the count is back, for runs on the disk. It now needs the total
  since the start to pass what was free then too, which ends the double count of a large write.
- **That `/dev/shm` could simply lose its bound.** joblib moves its arrays there if 2 GB seem free, and they would count against a small memory limit.
  Under such a limit it is now pointed at the working folder, where it went before. An array of 150 MB under a limit of 290 MB then outgrew memory, and finished on the disk.
- **That nobody looks into a running task's folder.** One test and three scripts did. They now look through `/proc/PID/cwd`.

## The same view

Plain `gzip` never verified, since inputs had the time of their copying. Times and modes took one pass and one `umask`. Order is harder: ext4 lists by a hash with a seed of its own.

| Option | Verdict |
| --- | --- |
| All inputs in memory | Inputs can be larger than memory. |
| An overlay whose lowest layer gives the order | Not built. One more thing that hosts allow differently. |
| **Names in memory, made in order, with large files mounted on them** | Built. Kernels list a tmpfs in either direction, so the warden tries. |

A task on a folder of 10,000 files of 4 kB took 0.8 s before and after. One on 105,000 took 7.7 s before and 12.7 s after, and passed the limit on mounts, beyond which files are copied. Each is one run on a busy machine.

## What else each change gains

| Change | Gain |
| --- | --- |
| A PID and a network namespace for each slot | Nothing outlives a warden and keeper that are killed together. |
| The real `/tmp` is mounted aside, and links lead there | Java has a `/tmp` though the node lies under it. Mounting the node's folder back in would have put its keys under the rule that lets the task write. |
| A second part of the seccomp filter | 32-bit x86 programs run. A message alone would have left a script to go on without that step. |

## Checks

The runner's tests pass as root and as `nobody`, with no standard input, on ext4, tmpfs, overlay and a tmpfs that reports no size or inodes. The history and planner
tests were run with and without namespaces. Fifteen faults were planted in the new code, in two builds, and the tests meant for them failed. No real kill for memory was tried, only files that stand in for the kernel's.

A model tester found that a program which fills a mapped scratch file was killed for memory, in 11 of 90 runs on a busy machine. The files were
measured first and subtracted from mappings that had grown since. A second measurement would leave a smaller race. So no mapping fails a run in
memory: it goes to the disk, where the kernel tells mapped files from shared memory. A program that passes its limit by shared memory runs twice for that.

## Cost

8,000 tiny tasks on four one-slot nodes, seven times in turn, in the test profile on a machine at a load of 27 to 47. The rate says nothing there: 808 to 2,993 a second before, and
748 to 2,760 after. Processor time outside the nodes rose from a median of 1,364 µs a task (1,199 to 1,486) to 1,520 µs (1,297 to 1,714). The two readings of `/proc/vmstat` take 100 µs of that, on 32 cores.
The mounts last from run to run, so nothing here stands in the way of keeping a slot's ruleset too.

Files take memory. A run that outgrows it does its work up to three times. Programs that open `/dev/stdout`, and all on a node without namespaces or sandbox, run twice.

**Deleted:** the file limit, the bound on `/dev/shm`, and the room set aside in standard output. Runs in memory make no check of the disk.

**Open,** until [a later fix](what-a-second-run-cannot-catch.md). Two unsure runs can be cut alike by a hard limit on every node, or by a task that uses up inodes or a quota and frees them between two checks. A killer outside the kernel,
such as earlyoom, goes unseen. Without namespaces, inputs are listed in the disk's order. On ARM a 32-bit program is still killed, and a script may go on without it.
