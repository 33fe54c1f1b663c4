# K4: a home that crashes as it takes over never announces some results

**Found by** the swarm, seeds 61022300 and 62013248 at a728b13.

**How it showed.** The new home had the accepted results on its disk, and never told of them in its feed. In both traces the power is cut in the very
millisecond of `TookOver`.

**Cause.** The feed is in memory, and a start announces again only what is not stowed. That is sound for results that were in the feed for two hours before
they were stowed. A new home announces results that it had stowed long before, and waking a pack leaves its mark on the disk. So after any restart, even a minute
later, they were stowed and unannounced.

**Fix.** Becoming a home writes a record, `NewHome`, in the same commit. A start that finds it wakes and announces the plan's results again. It is deleted
once one start has run for those two hours.

**Options that lost.** Taking the stowed mark off each pack that is woken would cost a write for each, and a new call in the store. Going by the time of the takeover
needs no record, but a node that was down for long could not tell how long it had run.

**Test.** `a_home_that_crashes_as_it_takes_over_still_announces_what_it_had_stowed` in crates/sim/tests/sim/homes.rs.

**Cost.** A new record in disk format 1.5. A restart soon after a takeover announces some results twice, which the feed allows.
