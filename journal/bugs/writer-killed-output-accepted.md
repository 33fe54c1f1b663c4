# writer-killed-output-accepted

**Found by** a tester that is a model (programs), on real nodes at a728b13.

**How it showed.** A Bash script with `exec > >(sort -n)` exited 0, and a result of 0 bytes was accepted in place of
1,288,895.

**Cause.** The warden killed all other processes as soon as the first ended, and took whatever had been written by then.

**Fix.** After a good exit the watch goes on, with all its limits. For standard output it ends when the pipe does. For
`{output}` it ends when no process is left, or when none has had a file of the output open for writing, or mapped, for
one second. A writer that is still there at the time limit fails the run, with a reason that says so.

**Options that lost, and where else I looked.** Failing every run that leaves any process would break programs that
leave a harmless helper, which the manual allows. Waiting for all of them would hold the slot until the time limit.
Waiting for those that use the processor cannot tell a worker from a poller. So one case remains: a background process
that first opens its file over a second after the program ended is killed, and a folder is accepted without that file.
Nothing shows beforehand that it would write. The manual says to wait for such a process.

[A later fix](late-writer-empty-output-accepted.md) closed that case, and replaced the rule for `{output}`.

**Test.** In `crates/runner/tests/tasks`: `a_writer_that_outlives_the_program_is_awaited`,
`a_writer_that_must_be_killed_fails_the_run`.

**Cost.** A program that leaves a daemon holding its standard output used to succeed. It now runs into its time limit,
as it would hang a shell pipeline. With `{output}`, other leftovers delay the result by a second.
