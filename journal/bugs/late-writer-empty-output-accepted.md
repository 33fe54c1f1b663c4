# late-writer-empty-output-accepted

**Found by** a tester that is a model, reading [the fix for killed writers](writer-killed-output-accepted.md).

**How it showed.** `echo a > $out; (sleep 2; echo b >> $out) &` was accepted as `a`. A folder was accepted without a file
that a background process had yet to open. Standard output was not affected, as its pipe is read to the end.

**Cause.** With `{output}`, a leftover counted as a writer only while it had the output open, and the others were killed
after a second.

**Fix.** Any process can open a path, so with `{output}` the run ends when its last process does, and fails if the time
limit comes first. The grace and the search of open files are gone. One leftover is known to write nothing: the system's
`sleep` with no parent left to go on after it. If all orphans are such, they are killed (`family::end_idle_timers`).

**Options that lost, and where else I looked.** A longer grace moves the bug. Accepting at the time limit if nobody has the
output open would keep endless helpers working, and accept the output of a worker that was merely too slow. Nothing tells
the two apart. The exit status of an orphan is still not judged, since scripts kill their own helpers.

**Test.** In `crates/runner/tests/tasks/outputs.rs`: `a_writer_that_has_yet_to_open_the_output_is_awaited`,
`a_writer_that_must_be_killed_fails_the_run`, `the_timer_of_a_watchdog_holds_nothing_up`. Two older tests changed their
scripts. The second of these took a bare `sleep` for a writer, and now has real ones. The test of suspension left an endless
loop behind, and now kills it, with the same limits and checks.

**Cost.** A program with `{output}` that leaves an endless helper other than `sleep` worked in 0.3.0. It now fails at its
time limit, with a reason that says to wait for the helper or kill it.
