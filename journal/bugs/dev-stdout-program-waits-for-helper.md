# dev-stdout-program-waits-for-helper

**Found by** a tester that is a model, on real nodes, in a trial of the fix for [suspension-cuts-accepted-output](suspension-cuts-accepted-output.md), which caused it.

**How it showed.** A program that opens `/dev/stdout`, and leaves a helper that prints to `/dev/null`, fails at its time limit. 0.3.0 accepted it.

**Cause.** The warden shares the descriptor with such a program, so it cannot learn when the task has closed it.

**Fix.** Once the program has ended, and no process that it left is seen to have the file open, the warden drops its copy. Then inotify tells, as in a first try.
The look at `/proc` can miss a process that is being forked. That one is still awaited, and the run fails if it opens the file again.

**Test.** Two more cases in `a_helper_without_standard_output_is_not_awaited`, in crates/runner/tests/tasks/outputs.rs. It failed before.

**Cost.** None to speak of.
