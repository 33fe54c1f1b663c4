# raised-version-strands-open-plans

**Found by** a tester that is a model (operator), on real nodes at a728b13.

**How it showed.** After a kind's version was raised as the manual says, its open tasks and two days of each standing plan waited for ever. The outlook called them on time.

**Cause.** A task runs only under the version that its plan names, and nothing asked whether any node still had it.

**Fix.** One function, `Chances::dead_end` in crates/core/src/node/inspect/stage.rs, asks whether a task needs a further run, and whether that run can come. `status`, `wait`, `why`, `tasks` and the outlook all read it.
It changes what is reported, and nothing that is stored or run.
A task is `failed` if neither this node's fleet file nor a linked peer has its version. `why` names the version, and `redo` runs the task under the new one.

**What was weighed and dropped.** Running those tasks under the new version, or making the repeats again. A rover that is cut off still has the old program and the tokens, so one name would get two results.
Telling the planner to cancel the plan and submit it again was tried on real nodes, and is refused for the same reason: the old plan keeps its names.

**Test.** `a_task_fails_once_the_fleet_no_longer_has_its_version` in crates/core/tests/nodes/dead_ends.rs.

**Cost.** The tasks still do not run by themselves. A node with an older fleet file, and no link to one with the newer, calls a task of the new version failed until it gets the file.
