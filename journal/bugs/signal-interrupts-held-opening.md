# signal-interrupts-held-opening

A run in which this happens [is known](first-held-call-fails-task.md), is unsure, and takes a second.

**It is open.** A model read it in the fix for [suspension-cuts-accepted-output](suspension-cuts-accepted-output.md), which caused it.

**How it shows.** A program opens `/dev/stdout`, and has a signal handler without `SA_RESTART`. An opening of any file for writing can then fail with `EINTR`.
Python tries again by itself; C's `fopen` does not.

**Cause.** A seccomp listener holds up that program's openings. Linux lets a signal interrupt a held call until the listener has received it.

**Options that lost.** A filter cannot read paths, so it cannot hold up fewer. No signal interrupts a call that a tracer holds, but
[tracing breaks other programs](suspension-cuts-accepted-output.md). Without the listener, every program that opens `/dev/stdout` would have to fail.

**Test.** `known_issues::a_signal_interrupts_an_opening_of_a_program_that_opens_standard_output` in crates/runner/tests/tasks passes for as long as it shows.
