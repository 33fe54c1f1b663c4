# Who sent the signal

## The problem

[Any signal that ended a step](what-a-second-run-cannot-catch.md) made a run unsure. So every task that used `timeout` or Python's `with Pool()` ran twice.
And a step that catches an outside `SIGTERM` and exits, as Java does, left the run sure.

## Options

Linux tells the sender only to the receiver and to its tracer.

| Option | Verdict |
| --- | --- |
| Hold the task's `kill` calls by seccomp, and note them | Argued only. A signal fails a held call with `EINTR`, so in dash's `kill $a $b` the death of the first could spare the second. A process can also have only one listener, and `/dev/stdout` needs it. |
| Take a signal that ended a step of the kind's last run for a habit | It would excuse earlyoom, which has habits too. |
| Trace every process from its birth | Exact. But a program built with `-fsanitize=address` exits with 1 under a tracer, which I saw, and a script would go on without it. Every fork would wait too. |
| Let the warden trace the steps that checks find | A step's signal would wait for a walk of 200,000 files. |
| **A process of its own traces them** | Built. In a PID namespace, an outsider's id is 0. A task of one process, or one that ends before its first check, costs nothing more. |

Tracing must change no result. So a step is traced only once it has started up and shows no sanitizer's reservation, and is let go when it loads another program.
A signal that a step ignores wakes it if it is traced, and can cut a write to a pipe short. That makes the run unsure.

Runs for 20 tasks on two real nodes, once each on a busy machine:

| Program | Before | After |
| --- | --: | --: |
| Python's `with Pool(4)` | 31 | 20 |
| `timeout 0.5`, on a step that sleeps or one that computes | 40 | 20 |
| Nine times `timeout 0.05` | 40 | 23 |
| `timeout -s KILL` | 40 | 40 |
| 40 steps built with a sanitizer | 20 | 20 |
| A step under `strace -f` | 20 | 21 |

A step that a check finds while it starts up is not traced until the next, which may explain the 23.

## What is left

[What a check cannot see](what-a-check-cannot-see.md) has more options for the second item, and a test.

- **`SIGKILL`.** The kernel keeps no sender for it, and tells no tracer. A program that kills its helpers so, as Python's `subprocess.run(timeout=...)` does, runs twice.
- **A step's first 100 ms.** A process that was born and reaped between two checks leaves a node without privileges nothing but its processor time. Process accounting
  needs root. The kernel's process events go only to the machine's first namespaces, name no sender, and would wake the node for every fork on the machine.
  So only tracing from birth can know both, and that breaks sound programs to catch a killer that must find and pick a process within a tenth of a second.

## Empty files

Inodes were bounded by the calls that write, and an empty file needs none. Bounding them by the time between two checks had been turned down, since a small disk would keep no run.
They are now bounded by the task's time *in the kernel*. One empty file took 5 µs on tmpfs and 29 µs on ext4 on a busy machine, and the rule takes 5.
A task that computes or sleeps needs few inodes for that. The cost: with 2,000 free inodes or fewer, no run on the disk is kept. Runs in memory need none.

## A hard limit on every node

On two real nodes under `prlimit --fsize`, `submit` said that the node "lacks the program", and `why` that the task "waits for another node that can run it". Only the logs had the cause.
Both now give the node's own cause for any kind that it leaves to others. The tasks still wait, since a restart without the limit runs them.

**Tests.** `a_program_that_ends_its_own_helpers_runs_once`, `a_run_is_unsure_if_a_step_catches_a_signal_from_outside` and `out_of_inodes` in crates/runner/tests/tasks.
