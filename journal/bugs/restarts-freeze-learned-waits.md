# Restarts froze what a node had learned of its links

**Found by** the swarm, once it restarted nodes every few hours in a healed fleet: seeds 1000000493, 1000000836 and 1000000857.

**How it showed.** An accepted result lay two steady links from its home for 96 hours. Its maker's profile still gave a wait of 0 for the home, which it had not met in all that time.
So no neighbour seemed nearer.

**Cause.** A start published its profile as it began, and next after three hours. What a shorter start had seen was lost. And a gap counts by its square, so one that is cut into
short starts adds next to nothing, which was then rounded down to whole minutes.

**Fix.** After a restart a node also publishes at 5, 15, 30, 60 and 90 minutes. The wait for a neighbour that this start has not met is at least half of the start's age.

**Test.** `a_rover_that_restarts_often_stops_counting_on_a_link_that_is_gone` in crates/sim/tests/sim/relays.rs.

**Cost.** Five more profiles for each restart. A node that restarts in a cut rates its absent neighbours lower than it did, until it meets them.

**The second fix.** That left the wait for a link that is gone at half of a start's length. If the other way had a link that was long down, the result still waited for days
(seed 1000000836). A node now keeps on disk for how long it has been up without each neighbour (`Record::Gaps`, in disk format 1.5). A gap that is twice as long as any before it,
or lasts two days, is taken to last as long again. It counts time that the node was up, so neither a wrong wall clock nor a long stop adds to it.
`a_rover_that_restarts_often_takes_a_way_that_is_new` shows it.

**Wrong guesses.** That only the restarts were to blame. The rule was first applied only to neighbours that a start had not met, and the test still failed. Another rover that never
restarted had lost its link too, and its mean had hardly moved. Applying the rule to every gap that is the longest of its start
then tripled the wait for a link that was only a little late, which `a_restart_keeps_the_neighbours_that_a_node_has_published` caught.

**Cost of that.** One small record with each round of chores. In the reference scenario with seeds 41 to 43, the tasks on time change by +18, -13 and -1 of 200,010.
Duplicate runs go from 0.69%, 3.35% and 3.88% of slot time to 1.91%, 3.31% and 3.73%.

**What is left.** A result takes the new way only once the gap is longer than the wait that the new way is known for: about ten hours, after an outage of 25. A node that never stays up
for five minutes learns nothing.
