# stdout-file-in-work-folder

**Found by** a tester that is a model (programs), on real nodes at a728b13.

**How it showed.** Scripts that used a scratch file called `output`, looped over `*`, or wrote to `/dev/stdout` were
accepted with other bytes than they print by hand, the same on every node.

**Cause.** Standard output was a plain file named `output` in the working folder. Each opening of `/dev/stdout`
truncated it.

**Fix.** The program gets a pipe, and the warden copies it to a file outside the working folder (`warden/stdout.rs`).
Its bytes count toward the output limit.

**Options that lost, and where else I looked.** Moving the file out of the folder would leave the truncation, and
`O_APPEND` does not stop `O_TRUNC`. The log was a pipe already.

**A bug in the first fix.** Comparing programs in six languages with their output by hand, I found that Node.js makes a pipe
non-blocking, and drops what it has queued at `process.exit`. One `console.log` of 5 MB was accepted as 65,536 bytes. A shell
pipeline cuts it too, but the file had not. No pipe is large enough for every program, so a seccomp rule turns that one `ioctl` on
descriptor 1 into a call that does nothing (`a_program_that_would_not_wait_for_its_pipe_loses_nothing`).

**Test.** In `crates/runner/tests/tasks`: `standard_output_is_no_file_of_the_program`.

**Cost.** One more copy of the bytes, not measured. A program could not seek in its standard output, until
[a later fix](seeking-stdout-now-fails.md), which also replaced that seccomp rule. The pipe had more faults, and
[gave way to a file](suspension-cuts-accepted-output.md) outside the working folder.
