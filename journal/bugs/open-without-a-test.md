# Open faults that have no test

There are none. [The known issues](../../docs/known-issues.md) list the open bugs, and [the leads](../../tests/bugs/LEADS.md) what is only suspected.

Three measurements stood here, which are missed targets rather than bugs: [the slowest seeds](the-slowest-seeds.md), and the runs of
[`orbiter-only` at 200 times the speed](../runs/targets-of-0.5.0.md#on-real-processes) and of [`nights-off`](../runs/targets-of-0.5.0.md#the-main-job).
