# long-data-path-fails-manager

**Found by** a tester that is a model.

**How it showed.** Python's `multiprocessing.Manager` failed in each task of a node whose data folder has a long path.

**Cause.** It binds a socket under `TMPDIR`, which is the working folder, and the path of a socket has at most 107 bytes.

**Fix.** If the folder's path has over 75 bytes, `TMPDIR` leads there through a link in the run's own `/dev/shm`.

**Options that lost.** `/proc/self/cwd` changes when the program changes its folder. The run's own `/tmp` would count scratch files as memory.

**Test.** `sockets_fit_in_the_temporary_folder_however_long_the_path_of_the_node` in crates/runner/tests/tasks/sandbox.rs, which failed before. A real `Manager` on
three nodes failed before too, and now works.

**Cost.** Such a run finds `.slot` in its `/dev/shm` and `/tmp`. A run that has no `/dev/shm` of its own, as with the sandbox off, still gets the long path.
