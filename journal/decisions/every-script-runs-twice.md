# Every script runs twice

[The kernel reports signals](the-kernel-reports-signals.md) replaces this design. Second runs remain only on nodes that it cannot serve.

## The problem

A run was sure unless a watcher saw something. Testers that are models found five gaps in the watchers, and two ways in which the tracer itself cut an output with no fault at all.
This replaces the rules for kills in [Who sent the signal](who-sent-the-signal.md) and [What a check cannot see](what-a-check-cannot-see.md).

## Kills

The options were argued, and only the last was built.

| Option | Verdict |
| --- | --- |
| Close each gap | Three rounds had done that, and each left more. |
| One run if the PID namespace gave out only one id | A lone process can catch a signal, or take it by `sigwait`, and exit with 0. Python also removes its handlers before it ends, so the dead process shows nothing. |
| **Only a kind with `checks_writes` is sure** | Every other kind takes twice the computing. Nothing follows how steps end any more. |

## Pauses

A pause cuts a blocked write at the same byte in every run, and `checks_writes` does not cover it. Only its parent and its tracer can see a short one.

| Option | Verdict |
| --- | --- |
| Delete the tracer | A `SIGSTOP` of 3 ms in each run then gave 65,536 of 1,000,000 bytes, in a trial by another model. With `checks_writes`, one would do. |
| Trace only the confirming run | Two confirming runs in separate groups would be cut alike, and outvote the first. |
| Block `SIGCONT` in tasks, and look for it among the pending signals | A step whose write was cut usually ends before the next check. |
| **Trace, and start again untraced if an ignored signal may have ended a call early** | The step cannot go on before the tracer has read the call's result. What is not known to be whole counts as cut. |

The end of a child can wake any thread, and only the first is traced. To start again for that would double each run of a wrapped process pool at its very end.
So a step is let go when it has both threads and children, and the run is then unsure whatever its kind. A `suspendable` kind is not traced at all.

## What is left

- An outsider who kills the same step in both runs wins. So does one who stops an untraced step for under 100 ms in both, and more steps are untraced than before.
- A try that starts again loses its time, so a task that fits a waking span only once may need `suspendable`.
- A traced step can read `TracerPid`, and nothing else can attach to it.
- On other processors than x86-64 the tracer cannot read the call. That path was not run.
