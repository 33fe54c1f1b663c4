# retry-after-a-release

[Sweeps](../decisions/sweeps.md) have since closed this.

**It is partly open.** A tester that is a model read two faults in the code. Both need a task that is cancelled, whose result is released before it is judged, and that is then retried. Tests now show both.

## The result is accepted, and has no bytes

**Cause.** A released run still counts as a result, unless an equal one waits to be saved. So the task does not run again, and the witnesses accept the run. It ends as it would have without the cancel:
accepted, and deleted by the release.

**What would mend it.** `awaits_saving` would also hold when every equal run is deleted, so that nothing is accepted until a new run is saved.

**Why it was tried and undone.** It passes the test below, and fails `a_retry_does_not_hold_up_a_released_result_whose_input_is_gone_too`.
A planner who releases a step's results has often released its inputs too. The task could then never run again, and all that was built on it would never be accepted, where today it is.
A program whose output differs from run to run would fail for the same reason. That is worse than a released result that stays released.

**Test.** `known_issues::a_retry_makes_a_result_again_that_was_released_before_it_was_accepted` in crates/core/tests/nodes/names/released.rs is expected to fail.

## The task stays `saved`

**Cause.** Votes for the released run bind until it is refused, which takes proof that one of its inputs lost. Only its first 64 undecided inputs are posted. If a later one loses, the new run cannot get those votes.

**Options that lost.** Posting every input: a batch of wide gathers would put more into one shard than a message can hold. Keeping the pack: a cancelled plan with gathers could never be freed. Refusing the run
because a grounded one had other inputs: two grounded runs can differ in a raw input or a skipped one, and the first may have been accepted elsewhere.

**Fix.** A run with more also posts one digest for each stretch of consecutive inputs that its own plan makes, up to 64 stretches. A grounded run read the accepted bytes there, so a node that has one with
another digest refuses the released run.

**Test.** `a_retried_task_finishes_though_the_last_of_many_inputs_of_its_released_run_lost` in the same file failed with 65 inputs.

**What is left.** An input past the first 64 that another plan makes, or that shares a stretch with one that the new run did without.
`known_issues::a_retried_task_finishes_though_the_last_of_many_inputs_from_another_plan_lost` shows the first, and is expected to fail.
