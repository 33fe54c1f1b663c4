# A task reads `failed` until its node is shown to be at fault

Closed by [failure is voted on](../decisions/failure-is-voted-on.md).

**Found by** the swarm's check that a failed task never finishes: seed 82, and 5 of the first 300 seeds from 1000000000. It is **open**.

**How it showed.** A task failed on three nodes, and read `failed`. One of them went on to fail other tasks of the kind, and another node finished one of those.
That excused all of the streak, so the task ran again and was accepted.

**Cause.** That is [the rule for broken nodes](../decisions/runs-without-a-result.md). Its evidence can come at any time, and from a plan that has yet to be submitted.

**What was weighed.** To leave a failed task failed would let three broken nodes fail sound tasks for good. To withhold `failed` while one of its nodes has a streak
would make `wait` hang on every broken program, whose streaks never end. `wait` gives up only when no task of its plan is on its way, so only another plan can prove it wrong.
`why` and the manual now say that such a task can run again.

**Test.** `a_task_that_failed_only_on_broken_nodes_does_not_fail_and_then_finish` in crates/core/tests/nodes/failures.rs is expected to fail. The swarm's check passes over a task
if one of the nodes that it failed on is at fault for its kind when it is reported, or later.
