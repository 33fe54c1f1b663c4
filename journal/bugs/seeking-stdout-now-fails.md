# seeking-stdout-now-fails

**Found by** a tester that is a model, reading [the change that made standard output a pipe](stdout-file-in-work-folder.md).

**How it showed.** A program that goes back to fill in its header, and ignores what `lseek` returns, was accepted as
`?-body4` in place of `4-body`. One that checks, or calls `fsync`, failed. `O_NONBLOCK` by `fcntl` cut large writes short. A
script that left `sleep 1000 &` ran into its time limit. All of these worked at a728b13.

**Cause.** A pipe has no position, and the warden could not see that a program wanted one.

**Fix.** A seccomp listener hands those calls to the warden (`warden/file_calls.rs`). If the descriptor is the pipe, the
warden answers as a file would: a sync and a request not to block do nothing, and the position is the count of bytes so far.
For a real seek it ends the run and starts it again with an unnamed file (`warden/seekable.rs`). That run fails, and names
`{output}`, if the file is opened again, since that truncates it. So does one whose first try changed its inputs. An orphaned
`sleep` [is killed](late-writer-empty-output-accepted.md). The listener replaces the filter that ignored `FIONBIO` on every
descriptor 1, whatever it led to.

**Options that lost, and where else I looked.** Swapping the file in under the running program leaves other holders of the
pipe writing out of order. Always using a file brings back the unnoticed failed write.

[A later fix](suspension-cuts-accepted-output.md) replaced all this with a file, changed the tests, and closed what follows.

**What stayed open.** A seek through another descriptor, such as one from `dup` or `/dev/stdout`, failed as on any pipe, and a
program that ignored that was accepted. Holding up seeks on every descriptor would catch it, but a signal makes a held call
return `EINTR`, so sound programs would misread their inputs now and then.
A program that picks its format by `fstat`
writes what it would into a shell's pipe.

**Test.** In `crates/runner/tests/tasks/outputs.rs`: `a_program_that_takes_standard_output_for_a_file_gives_the_bytes_of_one`,
`a_program_that_neither_a_pipe_nor_a_file_suits_is_told_the_way_out`, `seeking_in_another_file_leaves_standard_output_a_pipe`.

**Cost.** One seccomp filter for each run whose output is standard output, and a trip to the warden for each such call; not
measured. A program that seeks runs up to twice. A task cannot install a seccomp listener of its own.
