# Restarts froze what a node had learned of its links

**Found by** the swarm, once it restarted nodes every few hours in a healed fleet: seeds 1000000493, 1000000836 and 1000000857.

**How it showed.** An accepted result lay two steady links from its home for 96 hours. Its maker's profile still gave a wait of 0 for the home, which it had not met in all that time.
So no neighbour seemed nearer.

**Cause.** A start published its profile as it began, and next after three hours. What a shorter start had seen was lost. And a gap counts by its square, so one that is cut into
short starts adds next to nothing, which was then rounded down to whole minutes.

**Fix.** After a restart a node also publishes at 5, 15, 30, 60 and 90 minutes. The wait for a neighbour that this start has not met is at least half of the start's age.

**Test.** `a_rover_that_restarts_often_stops_counting_on_a_link_that_is_gone` in crates/sim/tests/sim/relays.rs.

**Cost.** Five more profiles for each restart. A node that restarts in a cut rates its absent neighbours lower than it did, until it meets them.

**Still open.** The wait for a link that is gone rises only to half of a start's length. If the other way has a link that was long down, or the node never stays up
for ten minutes, the result still waits, and can do so for days. Seed 1000000836 shows that, and so does `a_rover_that_restarts_often_takes_a_way_that_is_new`, which is expected to fail.
Adding each start's gap to the wait would inflate it for every neighbour that is met less often than the node restarts. The remedy is to keep on disk when each neighbour was last met.
