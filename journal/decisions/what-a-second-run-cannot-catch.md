# What a second run cannot catch, and what one run cannot see

[Runs in memory](runs-write-to-memory.md) left two kinds of cut output that could be accepted. Both were known from reading.

## Two runs that are cut alike

A second run catches chance. A cause that is the same on every node cuts it too.

| Cause | Option | Verdict |
| --- | --- | --- |
| A hard `ulimit -f` or `-t` | Give up a run that wrote or computed enough to have met it | One byte at a far offset meets a file limit, and no count shows that. |
| | **The node leaves such kinds to others** | Built. It is exact, and `Doubt::Limited` is deleted. If every node has the limit, the tasks wait, and each log says why. |
| Inodes | Bound the new files by the time between two checks | That is about 50,000, so a small ext4 would keep no run at all. |
| | **Bound them by the calls that write** | Built, as the same rule as for bytes. A count of 0 free inodes is taken as no count, since [one host may have given that](../bugs/history-test-on-another-host.md). |
| A quota of a user or group | **Take what it leaves as what is free** | Built, and not tried: the test kernel has no quota format. |

Still unseen: a task that uses up the inodes with *empty* files or folders, and removes them within 100 ms.
Newly thrown away: a run on the disk that makes more writes between two checks than there are free inodes.

## A step that somebody kills

The kernel's own kills are counted. Those of earlyoom or an operator are told only to the step's parent. I first meant to argue that one output looks the same whether it
is right or wrong. That is true of the output, but the node can see more than that.

| Option | Verdict |
| --- | --- |
| Trace every process | Exact, also about who sent `SIGTERM`. But each fork and signal would wait for the warden, and sanitizers and debuggers would fail in a task. Not built. |
| Every run of several processes is unsure | Every script would run twice. |
| **A pidfd for each process that a check finds** | Built. Since Linux 6.15 it gives the wait status, whoever reaps. A run that ends before its first check costs nothing more. |

Nothing tells who sent the signal, so the run is unsure and not given up: a script that kills its own helper would never finish.
The cost is a second run for such scripts, and for a program whose process pool ends its workers by a signal.
On a real node, a run of Python's `with Pool()` was unsure. A script whose step got `SIGKILL` ran again there, and the two outputs were flagged.

Still unseen: a step that starts and is killed between two checks, which are 100 ms apart, and on an older kernel any step that its parent has reaped.
A 32-bit step on ARM is of the first kind. The script is given that exit status as for any program that cannot run.

Empty files and the second run for a program's own signals were [ended later](who-sent-the-signal.md).

**Tests.** `under_limits`, `out_of_inodes` and `a_run_is_unsure_if_somebody_killed_one_of_its_steps` in crates/runner/tests/tasks.
