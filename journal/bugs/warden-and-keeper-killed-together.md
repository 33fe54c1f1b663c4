# warden-and-keeper-killed-together

Closed, where a PID namespace is allowed, by [runs write to memory](../decisions/runs-write-to-memory.md).

**Found by** a review of the manual's limits, by a model.

**How it shows.** If `corvid-warden` and `corvid-keeper` both get SIGKILL, only the task's first process dies. Its descendants run on, in
their sandbox but with no limits. No result is taken from that run.

**Cause.** Those two are the only processes that adopt the task's orphans.

**It is open.** Any further process that watches can be killed with them, and `killall -9` would usually take the node too. So a fix needs the kernel.

I tried a PID namespace by hand, with `unshare -pf --mount-proc`. The end of its first process did kill a descendant in another session. But each slot then
gives out the same process ids. Of two programs that named an abstract socket by their id, one failed with `EADDRINUSE`, and Python 3.9's `multiprocessing`
[meets that](https://github.com/HALFpipe/HALFpipe/issues/266). Each slot would need a network namespace too. Not every machine allows these, and `/proc`
would have to be mounted anew. I judged that riskier to sound tasks than this bug, which loses no data, and did not build it.

**Test.** `known_issues::without_the_sandbox_descendants_survive_warden_and_keeper_together` in `crates/runner/tests/tasks` passes for as long as it shows.
