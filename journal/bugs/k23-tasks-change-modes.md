# k23-tasks-change-modes

**Found by** a tester that is a model (clients), on real nodes at a728b13.

**How it showed.** A task set the mode of `records.db` to 0. Also, descendants outlive a warden that gets SIGKILL.

**Cause.** Landlock does not govern modes, and tasks run as the node's user. Only the warden knows a task's descendants.

**Fix.** In the warden's mount namespace, every mount but the runner's folder is read-only (`warden/read_only.rs`). The
warden restores the modes of the folders that it uses. On a node that may not make a namespace, a task can still change
modes. The descendants of a killed warden have [their own fix](k23-descendants-outlive-warden.md).

**Options that lost, and where else I looked.** Seccomp cannot see paths, and denying `chmod` outright breaks `cp -p`
and compilers. Protecting only the store and keys leaves their parent folders. For the descendants, a PID namespace with
the warden as its first process would do it, but changes the process ids that tasks see and is not available on every
node. It was weighed and not tried, for lack of time.

**Test.** In `crates/runner/tests/tasks`: `only_the_work_folder_is_writable`. Two of its older attempts now meet
`Read-only file system` before Landlock is asked, and expect that.

**Cost.** Three system calls for each warden.

## Without namespaces

The warden now holds up each call that sets a mode, an owner, times or attributes, and answers `EROFS` unless the file lies in the run's folder (`warden/guards.rs`). `guards::a_task_sets_the_modes_and_times_of_its_own_files_only` failed before.

**Cost.** Every such run has a filter of its own, and [a signal can interrupt those calls](signal-fails-held-chmod.md).

**What is left.** A node without a listener, a 32-bit step, and a hostile program that changes the path after the warden has read it. Command lines can still be read. `known_issues::without_namespaces_or_a_listener_a_task_changes_the_mode_of_another_file` shows the first.
