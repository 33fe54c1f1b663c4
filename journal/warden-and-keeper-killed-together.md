# warden-and-keeper-killed-together

**Found by** a review of the manual's limits, by a model.

**How it shows.** If `corvid-warden` and `corvid-keeper` both get SIGKILL, only the task's first process dies. Its descendants run on, in
their sandbox but with no limits. No result is taken from that run.

**Cause.** Those two are the only processes that adopt the task's orphans.

**It is open.** I considered two fixes, and built neither. A PID namespace would have the kernel kill them all, but not every machine allows one, and
`/proc`, by which the warden finds and measures processes, would have to be mounted anew. A node that adopts orphans would have to tell them from its
other children, and `killall -9` would usually take it too.

**Test.** `known_issues::descendants_survive_if_warden_and_keeper_are_killed_together` in `crates/runner/tests/tasks` passes for as long as it shows.
