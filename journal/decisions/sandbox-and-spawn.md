# Sandboxing tasks, and what a spawn costs

## The problem

A task must not read the node's keys or reach a network, and none of its processes may survive a
cancel, a timeout or SIGKILL of the node. Nodes have neither root nor cgroups. Eight one-slot nodes
should still reach 9,000 runs a second, and 1,000 nodes must fit one machine.

Prototypes measured before the build showed where that gets hard: a Rust program spawned 6,800
processes a second, and 3,100 with a `pre_exec` hook, which is the usual place to enter a sandbox.

## Who kills the descendants

These were weighed by argument; only the last was built.

| option | verdict |
| --- | --- |
| Kill the process group | `setsid` escapes it, and a killed node kills nothing. |
| `PR_SET_PDEATHSIG` | It reaches only the first process. It is kept as a backstop. |
| Forbid `setsid` and `setpgid` | It breaks `timeout` and shell job control. |
| A PID namespace | It is the most thorough, but needs user namespaces, which not every host allows. |
| One subreaper for the node | An orphan cannot be traced to its task, so one task's end cannot be told from another's. |
| **One subreaper for each slot** | The task is gone exactly when this warden has no children. |

The warden's socket is also its lifeline. A cancel closes it, as the node's death does, so every
cancel exercises the crash path. A clean exit costs one `wait` that returns `ECHILD`; `/proc` is
scanned only when something is left, or a real program has run for 100 ms. An idle warden has one
thread and 0.7 MB of private memory (four measured on running nodes: 668 to 692 kB).

## What each choice buys

`crates/runner/examples/spawn.rs` on 8 one-slot runners, with a static program that has no C library. Each
variant is a one-line change, run three times for 5 s, in turn. The 32-core machine was busy (load
average 27 to 32), so only the large differences mean much.

| variant | runs/s, median | range |
| --- | --: | --- |
| as built | 9,299 | 4,214 to 12,265 |
| sandbox off | 10,466 | 10,330 to 11,382 |
| Landlock ruleset rebuilt for each run | 9,031 | 7,101 to 9,875 |
| copying the address space, as `fork` does | 7,543 | 2,799 to 7,592 |
| a new warden for each run | 1,417 | 1,322 to 1,428 |

At a load average of 6, as built gave 14,616 runs/s, and 15,610 on tmpfs in place of ext4. At 70
to 130 it fell to about 2,500: a run waits on the scheduler several times.

So wardens persist, install the seccomp filter on themselves once, and start each task with
`clone(CLONE_VM | CLONE_VFORK)`. That call is the reason for the runner's one file of unsafe code.

## Wrong guesses

- The first measurement was 7,153 runs/s, and ext4 was the suspect. tmpfs gave only 8,118, and the
  sandbox off 8,272. `perf` put about a fifth of all samples in the test program
  itself, in glibc's detection of processor features and caches. Without a C library the same
  runner gave 14,616. A program linked with glibc therefore misses 9,000 runs/s on this machine,
  whatever the runner does.
- `/usr` and a few files seemed enough to read. Node.js refused to start without
  `/etc/ssl/openssl.cnf`, and Java without `/etc/java-*`. Those are allowed by name, since the rest
  of `/etc` can hold secrets.
- `/opt` was readable at first. A node's own keys were carved out of it, but a fleet's signing key
  kept there would not have been, so it must now be named in the settings.

## Why both Landlock and seccomp

Landlock's network rules depend on the kernel's version, and those of 6.7 cover only TCP ports.
Refusing `socket` with seccomp closes UDP and Unix sockets too, on every kernel. On a kernel without
Landlock the node refuses to start: failing each task instead would use up its attempts across the
fleet, and running it unconfined would expose the keys silently.

## Memory that is really used

The first limit was `RLIMIT_DATA` on each process, and the sum of their resident sizes. Under 200 MB, a
program of 10 MB could not start 40 threads, since each untouched stack counted. Under 500 MB, six workers
that shared a table of 100 MB were killed.

| option | verdict |
| --- | --- |
| A cgroup for each run | Exact and immediate, but an unprivileged node has none unless it is delegated one. |
| The peak resident size at exit | It counts mapped inputs, which the kernel can drop. |
| **Proportional shares of anonymous and shared pages, polled** | Needs no privilege. The kernel's counters are read first, and pages are walked only if their sum is over the limit. |

Polling lets a task overshoot, so the gap shrinks to 5 ms near the limit, and tasks are first in line for the
kernel's own killer. A burst that is over between two checks goes unseen, where the old limit refused it.

## A private /dev/shm

Process pools need POSIX semaphores. Opening the machine's `/dev/shm` would show tasks each other's files, and
keep what a killed one left. A namespace for each run would cost far more than the run. So a warden enters one
mount namespace at its first real program, inside a user namespace if it must, and empties the tmpfs only when
`statvfs` shows that it was used. The runner's tests pass as root and as `nobody`.

The tiny program ran on both builds side by side, five times for 5 s, on a machine at a load of about 50. A run
cost 447 to 598 µs of processor time before, and 475 to 610 µs with all of the above: about 4% more.

Where namespaces are forbidden the folder stays closed. It also does when the node's own files are under
`/dev/shm`, because a Landlock rule on the new tmpfs would cover anything mounted back beneath it.

## Left open

- Landlock does not cover `chmod` or `utimes`, and denying them breaks `cp -p` and `tar`.
- SIGKILL of a warden leaves a task's grandchildren running.
- A process that forks and changes session faster than `/proc` can be read prolongs the clean-up.
