# A root node called a kind ready whose folder its tasks could not read

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/closed-readable-folder-empties-run/README) tells how it showed.

**Cause.** Readiness was probed with the node's capabilities, which no task has. A listing that failed passed for a full folder.

**Fix.** `view::probe` asks without them. The node uses it for `readable` paths, named paths and devices, and the warden before each try, so `try` is covered too.

**Test.** `grants::no_run_begins_to_which_a_granted_path_is_closed`, which failed before.

**Cost.** Five system calls for each granted path in each run.

**What is left.** Only the granted path itself is probed. A closed file deep inside it is refused as it would be to any user.

**Under `/tmp`, as an ordinary user,** such a path still gave an empty, unsure result. A word there that the node could not resolve was taken for the run's own scratch path. Now one that is closed to the node counts as granted, as it does for root, so no run begins. `grants::a_closed_path_in_a_scratch_folder_is_not_taken_for_the_runs_own` failed before.
