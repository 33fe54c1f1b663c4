# released-run-on-losing-input-blocks-task

**Found by** a tester that is a model, on real nodes, before the release of 0.4.0.

**How it showed.** `map` was built on a wrong first run of `mesh`, and was cancelled and released. It was retried once the right `mesh` was accepted, and stayed `saved` for good.

**Cause.** The deleted run had every vote. It should have been refused, but only its manifest said what it had read.

**Fix.** A node that deletes such a run also posts the fingerprint of each input that is not accepted yet. The run is refused once one differs from the accepted result, which frees its votes.
That is the rule for a stored run, so no node can have grounded it.

**Options that lost.** Refusing it because a grounded run had other inputs is not safe. Two grounded runs can differ in that, after a short seal or where two plans make an input.

**Test.** `a_retried_task_finishes_though_its_released_run_was_built_on_an_input_that_lost` in crates/core/tests/nodes/names/released.rs.

**Cost.** An entry in every ledger for each such input, up to 64 for a run. It is a new kind of post in disk format 1.5 and wire version 5.

**More inputs.** Those of its own plan [are posted as up to 64 stretches](retry-after-a-release.md#the-task-stays-saved). A `retry` is refused, with the advice to `redo`, if later ones come from another plan or fill all those stretches.
`that_retry_is_refused_if_too_many_of_them_lie_between_other_inputs` failed before the last of these.

**What is left.** The task still stays `saved` if the retry is given on a node that has not heard of the deletion. `known_issue_so_it_is_on_a_node_that_has_not_heard_of_the_release` is expected to fail.
