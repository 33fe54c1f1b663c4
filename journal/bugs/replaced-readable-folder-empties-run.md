# A replaced `readable` folder looked empty to a run

**How it showed.** A tester that is a model found it on real nodes. A link to a folder was replaced during a run, and a sum of 0 was
accepted for 6.

**Cause.** A Landlock rule binds to an inode, so the new folder was closed to the running task.

**Fix.** The warden notes where each granted path leads. It gives the run up if one leads to another file at the end, or before a checkpoint
is kept.

**Test.** `a_run_whose_readable_folder_is_replaced_gives_no_result` in crates/runner/tests/tasks, seen to fail without the fix.

**Cost.** One `stat` for each granted path in each run.

**Put back within the run.** [A folder or link that was moved](readable-gap-cuts-accepted-run.md) ends the run. A single file was passed over, since a new hard link sets its time of change too, so a sure run could have missed it.
That now makes the run unsure, at the cost of a second run after a backup by hard links. Two rows of `grants::a_run_gives_no_result_if_a_granted_path_was_away_for_a_moment` show it, and the first failed before. A file deeper in a readable folder is not watched.
