# Without namespaces, a task can renice its node

A model read it in [the journal](../decisions/pausing-a-run.md), as one of three lesser holes (J24).

**How it shows.** A task runs `renice` on the node's process id, and the node keeps that priority until it restarts.

**Cause.** The system call filter lets `setpriority` through, and Landlock does not cover it.

**A wrong guess.** The first script ran the nodes as root and showed nothing: the kernel refuses a caller that lacks capabilities which its target has.

**Fix.** A filter sees only a process id, so refusing all but 0 would also fail a script's `renice $$`. Without a PID namespace, the warden holds up the calls that set a priority, a policy or processors, and refuses those whose target does not descend from it.
A task with a device has its openings in `/proc` judged the same way. Both need [a listener](k23-tasks-change-modes.md#without-namespaces).

**Tests.** The script, `guards::a_task_schedules_its_own_processes_only` and `guards::a_task_with_a_device_writes_only_to_its_own_processes_in_proc`, which all failed before.

**The other two holes** break no promise, and have no test. The manual lets a read-only credential fetch, and programs rely on it. It promises no forward secrecy for letters, which would be a new feature.
