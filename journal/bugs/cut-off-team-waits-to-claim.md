# cut-off-team-waits-to-claim

**Found by** a model that went through [the manual's limits](limits-of-the-manual.md), on real nodes. It was so at a728b13 too.

**How it showed.** A cut-off team had every input of a task that was to be delivered to it, due in 6 hours. The holder's lease had ended. The team ran it after 48 hours.

**Cause.** A node that is cut off claimed nothing until the fleet's `silence` was over, since the holder is most likely running the task. That holds for a result that is wanted at home, but not for one that is wanted on this side of the cut.

**Fix.** Such a node claims a task of which it has all inputs, if a node to which it is to be delivered is in reach, once three quarters of the plan's time are over.

**Test.** `a_cut_off_team_claims_in_time_what_is_to_be_delivered_to_it` in crates/sim/tests/sim/claims.rs failed before. It also requires no run in the first half of the time, and only one run.

**Cost.** The holder may run those tasks too.
