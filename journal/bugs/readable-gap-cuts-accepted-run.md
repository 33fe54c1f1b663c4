# A readable folder that was away for a moment gave a short result

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/readable-gap-cuts-accepted-run/README) tells how it showed.

**Cause.** Only the inode at the start and at the end was compared, and a path that had gone passed.

**Fix.** `Ways` marks every folder and link on the way to a granted path, and each mount in it. A move or a change of mode sets a folder's time of change without that of modification, and a new mount has a new number. The marks are checked before each checkpoint, at the end, and whenever the mounts change. That also ends the known issue of a link that is swapped and put back.

**Options that lost.** A look at each patrol misses a short gap, and would stop the warden's other checks on a mount that hangs. inotify would take a second instance for each warden, of 128 for a user. An open descriptor would keep the operator from unmounting.

**Test.** `grants::a_run_gives_no_result_if_a_granted_path_was_away_for_a_moment`, which failed before.

**Cost.** Two `statx` for each part of each granted path in each run. To set the mode or times of such a folder [makes the runs under way unsure](copy-beside-readable-stops-tasks.md).

**What is left.** A folder that is moved back and then gains an entry before the check, and a single file that is moved aside and back. Before Linux 6.8, a node without namespaces can miss a mount that gets its old number.
