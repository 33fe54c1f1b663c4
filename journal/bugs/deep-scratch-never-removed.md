# deep-scratch-never-removed

**Found by** a tester that is a model (programs), on real nodes at a728b13.

**How it showed.** Folders nested 1,500 deep made the warden exit with `Too many open files`, and stayed in `work/`
across restarts.

**Cause.** `remove_dir_all` holds a descriptor for each level, and the clean-up stopped at its first error.

**Fix.** What `remove_dir_all` cannot remove is taken apart by moving subfolders up, which needs one descriptor and
short paths. The clean-up goes on after an error. A run whose folders are too deep to list fails, since their files
could not be counted.

**Options that lost, and where else I looked.** Moving folders up is not the first way, because a rename can need room
on a full disk. The new way replaces the separate pass that unlocked folders.

**Test.** In `crates/runner/tests/tasks`: `endless_nesting_fails_and_is_removed`.

**Cost.** A program cannot use paths of over 4,096 bytes in its folder.
