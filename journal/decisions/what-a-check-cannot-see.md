# What a check cannot see

## The problem

Two faults had been read and never shown: a run stayed sure after [a pause of an untraced step](pausing-a-run.md#what-is-left), and after
[a signal had ended a young one](who-sent-the-signal.md#what-is-left). A test now holds the warden still while the step begins, which makes both certain.

The first was wider than it had been written down. The pause could be of any length. And it needed no odd program: a step that was stopped
before its first check was never traced, since it never seemed to have started up.

## Pauses

| Case | Rule |
| --- | --- |
| A check finds a step stopped | It was paused, unless the tracer saw the task send that signal. The follower had read the state already |
| The first process is paused after the last check, and ends | `waitid` forgets a pause once the process has ended. The `SIGCHLD` that is pending in the warden does not, so that is read too. It costs a run three system calls |

The first row took a task's own `SIGSTOP` of a young step for a pause. A tester that is a model found that on real nodes, and `no_signal_cuts_a_write_short` failed under load.
To make such a run only unsure would not do, since two pauses can cut a write at the same place. So a step that is found stopped is now traced until it goes on, and the sender of the `SIGCONT` decides.

That hung the same test. Each `SIGCONT` halts a traced process once more, before any signal is delivered. Beside a loop of `kill -STOP` and `kill -CONT` the step
made 4.6 million context switches and no progress. Any traced step was open to this. The tracer now reads the signals that are still pending, and lets go of a step that the task stops again before it could run.

The price that is left: a program needs `suspendable` if it stops a young step and never lets it go on, or stops one where nothing can be traced.

## Steps that no check finds

No rule is both sound and cheap. Only the first was measured.

| Option | Verdict |
| --- | --- |
| Trace from birth | 300 steps took 1.6 to 2.1 s under `strace -f --seccomp-bpf` and 1.1 to 1.5 s without, on a busy machine. That could be borne. But a traced process is woken by each `SIGCHLD` that it ignores, which cuts a blocked write in every run alike, and sanitizers fail. It would give wrong bytes with no outsider at all |
| Count the ids that the PID namespace gave out, and doubt a run with one that was not followed | Sound, for one system call. Nearly every script would run twice |
| Trace the parent, and read its `SIGCHLD` | It names no sender, so `timeout 0.05` would run twice. Two signals merge into one, a caught signal shows in none, and the parent may be as young |
| Process accounting, taskstats or a tracepoint | They need privileges in the machine's first namespace |

## What is left

`a_step_that_no_check_finds_is_ended_or_paused_unseen` in crates/runner/tests/tasks/known_issues.rs shows the first two.

- A signal ends a step before a check has found it. A script whose steps are all short is open to `killall` for all its life.
- An untraced step is stopped and goes on between two checks.
- The same for the first process after the last check, if an orphan's `SIGCHLD` was pending already.
- A hypervisor's pause of under 5 s, which cuts no write.
