# A task read `failed` for disagreement, and a late run then settled it (open)

Closed by [failure is voted on](../decisions/failure-is-voted-on.md).

**Found by** the swarm, with seed 1091000687 on a build near commit 3572371. It has not been tried on real nodes.

**How it showed.** Most nodes gave wrong results. One rover's sound run stayed on its disk alone for over an hour, and the task ran again elsewhere. Five nodes had then saved results that all differed,
so the task read `failed`, and `why` said that no two runs agree. Nine minutes later the sound run reached the home. It equalled one of the others, and was accepted. No wrong result was accepted.

**Cause.** `Chances::dead_end` judges by `TaskCell::possible_results`, which leaves out a run that a claim gave up on before it was saved. Such a run counts again once it is saved.

**A wrong guess.** The seed passes at commit 19d43c4, but only by its timing: the test below shows the fault there too.

**What was tried.** Judging by `standing_runs`, which keeps those runs, cures the test's case. It broke `a_retry_does_not_hold_up_a_released_result_whose_input_is_gone_too`, which a narrower rule might spare.
But a cell does not tell a run that is on its way from one that was lost unsaved. A task with such a run could then read `saved` for good, and `wait` would hang, as [it did for split votes](k9-split-votes.md).
A fix needs the run's node to say whether it still has the bytes, and a rule for a node that never answers.

**Test.** `a_task_has_not_failed_while_a_run_that_was_given_up_on_is_on_its_way` in crates/core/tests/nodes/dead_ends.rs is expected to fail. The swarm's check does not excuse the case.
