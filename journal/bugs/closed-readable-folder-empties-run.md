# A root node called a kind ready whose folder its tasks could not read

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/closed-readable-folder-empties-run/README) tells how it showed.

**Cause.** Readiness was probed with the node's capabilities, which no task has. A listing that failed passed for a full folder.

**Fix.** `view::probe` asks without them. The node uses it for `readable` paths, named paths and devices, and the warden before each try, so `try` is covered too.

**Test.** `grants::no_run_begins_to_which_a_granted_path_is_closed`, which failed before.

**Cost.** Five system calls for each granted path in each run.

**What is left.** Only the granted path itself is probed. A closed file deep inside it is refused as it would be to any user.

**Seen, and not fixed.** As an ordinary user with its folders under `/tmp`, `grants::no_run_begins_to_which_a_granted_path_is_closed` fails. By reading, a word there that the node cannot resolve is taken for the run's own scratch path, though it shares its first folder with the node's data, and so leads to the real one.
