# An unconfirmed result was announced as soon as its input was flagged

**Found by** a tester that is a model, on real nodes. It came with 7c3f0bbe.

**How it showed.** A cut-off rover's two runs of a mesh differed. The feed delivered the single run of a `verify` task that had read the cut one.

**Cause.** `rests_on_dispute` took any open, flagged ancestor to mean that no second run would come.

**Fix.** The ancestor must also be at a dead end.

**Test.** `an_unconfirmed_result_is_not_announced_while_a_mismatch_in_its_input_can_be_settled` in crates/core/tests/nodes/unsure.rs.

**Cost.** The event comes later for a result whose input does end disputed.

**What it leaves.** That event is still of an unconfirmed result, for which the manual has no exception. `a_lone_result_on_a_disputed_input_is_announced` requires it.
