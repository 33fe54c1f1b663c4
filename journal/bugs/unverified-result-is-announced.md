# An unconfirmed result was announced as soon as its input was flagged

**Found by** a tester that is a model, on real nodes. It came with 7c3f0bbe.

**How it showed.** A cut-off rover's two runs of a mesh differed. The feed delivered the single run of a `verify` task that had read the cut one.

**Cause.** `rests_on_dispute` took any open, flagged ancestor to mean that no second run would come.

**First fix.** The ancestor also had to be at a dead end. That event was still of an unconfirmed result, for which the manual has no exception.

**Fix.** The exception is deleted. No reader loses by it: a plain read of such a result was refused anyway, and the ancestor's `flagged` event tells of the cause.

**Tests.** `an_unconfirmed_result_is_not_announced_while_a_mismatch_in_its_input_can_be_settled` in crates/core/tests/nodes/unsure.rs, and
`a_lone_result_on_a_disputed_input_is_not_announced` in crates/sim/tests/sim/stalls.rs. The swarm no longer demands the event.
