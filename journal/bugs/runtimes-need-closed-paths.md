# runtimes-need-closed-paths

A node that works under `/tmp` now gives its tasks one too: see [runs write to memory](../decisions/runs-write-to-memory.md).

**Found by** a tester that is a model (programs), on real nodes at a728b13.

**How it showed.** `os.cpus()` was empty in Node.js, so a sum of 0 was accepted. `process.memoryUsage()`, Java's
`ImageIO.write` and Python's `mimetypes` failed for good.

**Cause.** The sandbox closed `/proc/stat`, `/proc/self`, `/etc/mime.types` and `/etc/passwd`, and Java uses `/tmp`
whatever `TMPDIR` says.

**Fix.** Tasks may read `/proc`, `/sys/fs/cgroup` and five more public files of `/etc`. The run's own `/dev/shm` is also
mounted on `/tmp`, so it is limited and emptied by the same code. That is left out if something that the run needs lies
under `/tmp`.

**Options that lost, and where else I looked.** A Landlock rule binds to an inode, so one for `/proc/self` would serve
only the first process, and not a runtime that a script starts. A `/proc` of its own needs a PID namespace, which is a
larger change. `JAVA_TOOL_OPTIONS` makes Java print a line, which `2>&1` would put into an accepted output.

**Test.** In `crates/runner/tests/tasks`: `ordinary_programs_print_what_they_do_by_hand`. It also checks that the
warden's environment, memory and descriptors stay closed.

**Cost.** A task can read what `ps` shows of other processes, including their command lines, and the kernel's settings.
Files in `/tmp` count as memory. On a node that may not make a namespace, or works under `/tmp`, Java still has no
`/tmp`.
