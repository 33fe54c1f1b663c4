# Open faults that have no test

Developers that are models read these in the code, as what their fixes leave over. [The known issues](../../docs/known-issues.md) list them.

- [The feed announces an unconfirmed result once a flagged task that it was built on cannot finish.](unverified-result-is-announced.md)
- [One node's two cut runs can outvote its whole one, if its or the minter's fleet file is outdated and names no other host.](old-fleet-file-lets-one-node-outvote.md)
- [A flagged task waits for another host whose disk has no room for its inputs.](only-able-node-never-runs-again.md)

[Swarm seed 3002730079](seeds-that-still-fail.md) was not traced, and has no test either.

Three measurements stood here, which are missed targets rather than bugs: [the slowest seeds](the-slowest-seeds.md), and the runs of
[`orbiter-only` at 200 times the speed](../runs/targets-of-0.5.0.md#on-real-processes) and of [`nights-off`](../runs/targets-of-0.5.0.md#the-main-job).
