# A closed `/tmp` cut both runs

**How it showed.** A tester that is a model found it on real nodes. On nodes without namespaces, a script that passes five lines through
`/tmp` was accepted with 0.

**Cause.** The sandbox refuses that write there in every run, and the node asked only for a second.

**Fix.** Where a run has no `/tmp` or `/dev/shm` of its own, the warden holds up its openings for writing and its new folders, and gives it
up if it tries one there. Java's `hsperfdata` is left out, by reading. Kinds with `checks_writes` are spared.

**Test.** `a_run_that_needs_tmp_gives_the_same_bytes_without_namespaces_or_none` in crates/runner/tests/tasks, seen to fail without the fix.

**Cost.** A held call can fail with `EINTR`. The calls of 32-bit programs are not held.

**It stopped sound programs.** One that tried `/tmp` and fell back gave no result, nor did `echo 5` on a node that may have no seccomp listener.
Such a run now starts again with [a stand-in](../decisions/a-stand-in-for-tmp.md).
