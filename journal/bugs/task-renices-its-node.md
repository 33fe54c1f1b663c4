# Without namespaces, a task can renice its node

Open. A model read it in [the journal](../decisions/pausing-a-run.md), as one of three lesser holes (J24).

**How it shows.** A task runs `renice` on the node's process id, and the node keeps that priority until it restarts.

**Cause.** The system call filter lets `setpriority` through, and Landlock does not cover it.

**A wrong guess.** The first script ran the nodes as root and showed nothing: the kernel refuses a caller that lacks capabilities which its target has.

**Why it is open.** No fix was tried. A filter sees only a process id, so refusing all but 0 would also fail a script's `renice $$`. The warden would have to judge each call.

**Test.** [The script](../../tests/bugs/task-renices-its-node/README), which is expected to fail.

**The other two holes** break no promise, and have no test. The manual lets a read-only credential fetch, and programs rely on it. It promises no forward secrecy for letters, which would be a new feature.
