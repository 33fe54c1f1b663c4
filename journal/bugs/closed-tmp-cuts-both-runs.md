# A closed `/tmp` cut both runs

**How it showed.** A tester that is a model found it on real nodes. On nodes without namespaces, a script that passes five lines through
`/tmp` was accepted with 0.

**Cause.** The sandbox refuses that write there in every run, and the node asked only for a second.

**Fix.** Where a run has no `/tmp` or `/dev/shm` of its own, the warden holds up its openings for writing and its new folders, and gives it
up if it tries one there. Java's `hsperfdata` is left out, by reading. Kinds with `checks_writes` are spared.

**Test.** `a_run_that_needs_a_tmp_which_the_node_cannot_give_has_no_result` in crates/runner/tests/tasks, seen to fail without the fix.

**Cost.** A held call can fail with `EINTR`. The calls of 32-bit programs are not held.

**It stopped sound programs.** One that tried `/tmp` and fell back gave no result, nor did `echo 5` on a node that may have no seccomp listener. Both had worked in 0.5.0.
Only a real `/tmp` tells a fallback from a careless script for certain, and no way to give one held up (all argued):

| Option | Verdict |
| --- | --- |
| Grant the machine's `/tmp` | Tasks would read each other's files, and two that use one name would mix their bytes. |
| Link each new name to a private folder | `find`, `tar` and `rm -r` treat a link otherwise than a folder, and say nothing. |
| Make the name that a first try asked for, and grant only that | `mktemp` and `$$` ask for another in each try. |
| **Judge by what the program does next** | Built. The run counts if its next write is by an absolute path to `$TMPDIR`, it does not come back to `/tmp` to write, and it prints no error. Without a listener only the last can be told. |

**What is left.** A careless script that hides its errors, and next writes to `$TMPDIR`, passes for one that falls back. Without a listener, hiding them is enough.
`known_issues::without_namespaces_a_silent_script_passes_for_one_that_falls_back_from_tmp` shows it. A fallback that prints the refusal still gives no result.
