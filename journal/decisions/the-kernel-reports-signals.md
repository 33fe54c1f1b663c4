# The kernel reports signals

## The problem

[Every script ran twice](every-script-runs-twice.md). In the simulator that took an ordinary sol from 190,676 tasks on time to 161,598, and a program whose bytes vary never finished.
Nor was it safe. Testers that are models got 4 wrong results of 60 under random signals, and 6 of 7 by hitting the same step in both runs.
The tracer that watched for pauses gave a wrong result with no fault at all, to a program that waits on a pidfd.

One run is enough if the node knows that nothing disturbed it.

## Two designs

A model built [tracing from birth](the-kernel-reports-signals-trace-from-birth.patch) against be076b66, and another attacked it. The first two columns are their figures.
All are from real nodes with default settings, on a busy machine.

| | 0.6.0 | Trace every thread from birth | **BPF at tracepoints** |
| --- | --- | --- | --- |
| The same step is hit in two starts | 6 of 7 wrong | 0 | 0 |
| Random signals at 60 tasks | 4 wrong, 16 failed | 60 right | 60 right, under 37 hits |
| Signals at the threads of a program that forks without rest | Not run | 0 wrong of 720 | 0 wrong of 264, under 435 hits |
| Starts for each result, 17 programs | 2 to 4 | 1, but 4 for two of them | 1.00 |
| Ordinary programs, no fault | Not run | 538 of 540 right; 4 starts for some pools | 250 of 250 right; 1.00 starts |
| A program that waits on a pidfd | Wrong once it is traced | 4 of 6 wrong | Right |
| A threaded process execs as its child ends | Right | The slot hangs for good | Right |
| A parent-death signal, `ulimit -t` | Right | No result | Right |
| One outside `prlimit` | The task fails | 5 of 5 wrong | 5 of 5 right |
| A fork, against one by hand | | 2 to 3 times | Nothing runs at a fork |
| Needs | | x86-64 | Root, or `CAP_BPF` and `CAP_PERFMON`; BTF |

Tracing needs no rights, but wrong bytes in plain use are worse than a second run for those who grant none.

## How to ask the kernel

| Option | Verdict |
| --- | --- |
| `perf_event_open` on `signal_generate` | Argued. The tracepoint's id is only in tracefs, which a service's user cannot read. It gives every signal of the machine, in a queue for each processor that can overflow. |
| **A raw tracepoint** | It is attached by name. As `nobody`, `CAP_PERFMON` alone was refused, and both capabilities were enough. |
| Keep a map of the task's processes, filled at each fork | Argued. It needs no BTF, but a child can be signalled before the fork's tracepoint has run. |
| Compare PID namespaces | Argued. Nodes without one would be left out. |
| **Walk up `real_parent` to the warden** | It keeps no state, and the warden is a subreaper already. It needs one offset. |
| Write the programs in C, or with aya | The first needs clang, and the second a nightly compiler. The programs are short, so they are emitted by hand. |
| The process connector, for users without rights | Argued. Its exit events name no sender. They show nothing of a caught signal or a stop, and 5 of the 7 cases in the first row end with 0 or by a signal that a task might send. |

So a node without rights still runs scripts twice. A warden takes about 40 ms to post its sentry, once.
The sentry alone told seven cases apart on Debian's Linux 6.1 for ARM and for x86-64, under QEMU. Whole nodes have run only on x86-64.

## What is not a signal

| Cause | What happens |
| --- | --- |
| A timer | The kernel raises it in whichever process it interrupts, so the sender means nothing. Signals that the kernel makes count only if they are `SIGKILL`, `SIGTERM` or `SIGSTOP`. |
| The kill for lack of memory | It can be sent from the task's own allocation, so the kernel's count still decides. |
| `prlimit` | No tracepoint tells of it. `sys_enter` would slow every call on the machine, and ARM has `fentry` only from Linux 6.4. So limits are read as each process ends, which cannot tell who lowered them. They are also read at each check, since one that was lowered for 0.7 s gave a wrong result. |
| `strace -p` | It attaches without a signal, and a tester that is a model had 65,536 bytes accepted for 1,048,576 on one run. But the process that it stops sends it `SIGCHLD`. One that goes from the task to a stranger counts as a lowered limit does. |
| A freezer | The keeper still notices one that holds the node. A step that is frozen alone must first be moved, and that has a tracepoint. |
| A refused fork | A cgroup counts its refusals. For other limits, a run is unsure within 1,000 threads of one. |

My wrong guess was that a lowered limit could simply be a doubt. No result was wrong, but in a fleet of two rovers the runs differed and all five tasks failed.
So the first such try of a program on a warden starts again. A program that sets its own `ulimit` still runs twice.

## A hook for `prlimit`

A limit that is lowered and raised again leaves no trace, so only the call itself can tell of it. Linux 7.3's own list of tracepoints still has none for it.

| Option | Verdict |
| --- | --- |
| `fentry` at `security_task_setrlimit`, which is given the process and the limit | Tried, with an empty program. The kernel at hand refused it to root with `EPERM`, though it takes the sentry. So nothing could be built on it or tested. From memory, a function also takes only 38 such programs, and each slot would need one. |
| `sys_enter` | Argued. Every call on the machine would run one program for each slot. |
| Deny the call | Argued. No filter of the task's binds an outsider, and root may set any process's limits. |

So it stays open, though a system could avoid it. `a_limit_that_is_lowered_and_restored_between_two_checks_goes_unseen` shows it.

## What is left

- One run no longer catches a flipped bit or a passing read error by chance. Spot checks would.
- A limit that is lowered and raised again between two checks goes unseen, as does a debugger that ignores `SIGCHLD`.
- If every try is disturbed, only the node's log names the signal. `logs` says that the node could not carry the run out.
- Without a sentry nothing sees a step's short pause, which the tracer often did. So there a kind with `checks_writes` is sure only if it is one process or `suspendable`.
  A stop cuts a blocked write short without an error, so checking errors does not cover it. And only a parent or a tracer is told of a stop or a kill, unless the node has rights: the process connector tells of no stop,
  and of ends only in the machine's first namespaces (from memory). So the same kill in both runs also goes unseen, as `without_a_sentry_two_runs_agree_in_which_the_same_step_is_killed` shows.
- A task's own `SIGSTOP` passed for a pause there. Now a try with a stopped step starts again with its stopping signals held up, and only the steps that it stopped itself may stand still.
  An outsider's pause of such a step goes unseen. To take any stop for a mere doubt would let `cpulimit` cut both runs alike.
- The runner did not shrink. The sentry is 545 lines where the tracer was about 510, and the count of held calls and the rule for `/tmp` add more than they replace.
