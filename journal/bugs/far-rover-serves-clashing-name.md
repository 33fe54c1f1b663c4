# Far rovers served a name that had two contents

A tester that is a model (power cuts, large fleets and clients) found it on real nodes: 130 nodes, ten landers in a row, all links up. With 128 nodes it does not show.

**How it showed.** Plans at the two ends each made `twice`, and each home served its own for good. A rover that had put raw data
under the name of a far task served it unflagged, and a new plan was built on it and accepted.

**Cause.** A rover had only the header of the rival plan, so `Plans::producers` gave one source for the name.

**Fix.** The rule in [far-nodes-serve-work-on-withdrawn](far-nodes-serve-work-on-withdrawn.md), which has the cost too. With the
definition a rover sees the second source, and publishes a roll of its raw data. `follow_rivals` takes the rival's tokens as soon
as a copy and the definition are both here, so the refusal does not wait for anyone to compare bytes.

**The option that lost.** The tester suggested that a lander publish the name and hashes. That needs a new shard, and says nothing
until some lander has both sides.

**Tests.** `a_far_rover_refuses_its_raw_data_under_a_task_s_name` in `sim/tests/sim/basins.rs` failed before.
`far_rovers_refuse_a_name_that_their_plans_made_with_other_bytes` covers two plans. Its first version failed in its own set-up, and
I did not run the corrected one without the fix.

The tester's script waits for a plan with default witnesses to be accepted on each side of a cut, which
[K10's fix](k10-one-file-two-plans.md) ends, so it no longer sets up. A copy whose two plans name their basins' witnesses passes.
