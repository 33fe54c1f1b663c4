# A losing rival's task stayed saved

**Found by** a script on real nodes, in 3 runs of 10. [The model planners](../decisions/the-api-in-the-simulator.md) showed it in 5 seeds of 40.

**Cause.** Outvoting is stored as a cancel, and a cancelled task with a result keeps its state, since that result can still be accepted. But no witness votes for an outvoted plan's result.
So it showed whenever the loser's task had run before the winner was known.

**Fix.** An outvoted task that is not accepted is `cancelled`, whatever runs it has.

**Test.** `submit_across_a_rollout` in crates/wishes, which the seeds in CI draw.
