# verify-never-fails

**Found by** a tester that is a model (verdicts), on real nodes at a728b13.

**How it showed.** A `verify` task with no run left stayed `saved`, and `wait` never returned: when its `nodes` allowed two that disagreed, when a node was retired, and when one run succeeded and three failed.

**Cause.** The rule for "failed" saw only the task's cell, and counted every node with slots as one that could still run it. Any result hid the failures.

**Fix.** One function, `Chances::dead_end` in crates/core/src/node/inspect/stage.rs, asks whether a task needs a further run, and whether that run can come. `status`, `wait`, `why`, `tasks` and the outlook all read it.
It changes what is reported, and nothing that is stored or run.
It now sees the task's block and the retirements. A task that no remaining node may run is failed too.

**Wrong guess.** Eviction used the old rule as well, and giving it the block would have woken every dozing plan. It asks only about flagged tasks, and without a block.

**Tests.** `a_task_fails_once_all_nodes_that_are_not_retired_disagree` and `a_task_fails_if_all_nodes_but_one_fail_to_verify_it` in crates/core/tests/nodes/dead_ends.rs.

**Cost.** `failed` can turn into `accepted`, if a run that this node had not heard of turns up. That was already so.
