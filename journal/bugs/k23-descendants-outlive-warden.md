# k23-descendants-outlive-warden

**Found by** the manual's own list of limits, and shown by a test that was marked as a known issue.

**How it showed.** After SIGKILL to a warden, three of a task's four processes ran on, under no limit.

**Cause.** Only the warden knew a task's descendants, and only the first of them dies with its parent.

**Fix.** Before its first real program, a warden forks (`warden/keeper.rs`). The parent is a subreaper that only waits. When
the warden ends, however it does, the parent kills all that it has adopted and removes the folder. The node learns of the loss
after that. If the parent is killed instead, the warden still serves its socket.

**Options that lost, and where else I looked.** A PID namespace changes the ids that tasks see, and not every node may make
one. As a subreaper, the node could not tell a task's orphans from other children of a program that embeds the runner. SIGKILL
to both processes at once still leaves descendants; under systemd, stopping the unit ends those.

**Test.** `descendants::none_survives_the_warden` in `crates/runner/tests/tasks`.

**Cost.** One more idle process for each slot that has run a real program.
