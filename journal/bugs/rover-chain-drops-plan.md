# rover-chain-drops-plan

What was still open is closed by [escrow of the right to accept](../decisions/escrow-of-acceptance.md#a-chain-of-rovers).

[The manual's limits](limits-of-the-manual.md#rover-chain-drops-plan) has who found it and how it showed.

**Cause.** A rover took a token only if it or a neighbour held it. So no token passed a rover that was two hops from its holder, and only landers took more.

**Fix.** A rover whose profile names no lander or archive is *remote*. Its neighbours count those that it meets as their own (`reach_past_remote_rovers` in `sync/interest.rs`). That goes on
along a chain, and ends at the first rover that meets a lander. It needs no new message, and a restart works it out afresh.

**The option that lost.** Having every node that hears of such a rover carry its plans. Scopes only grow, so the whole fleet would follow each team that is cut off at a start.

**Test.** `a_plan_reaches_the_end_of_a_long_chain_of_rovers` in crates/sim/tests/sim/basins.rs. The task is accepted after five minutes, with six rovers or twelve.

**Cost.** 1.8% more metadata in a simulated sol of 240 rovers and 80,000 tasks, with as many tasks on time. Fleets of up to 128 nodes are not affected.

**Still open.** A profile never forgets a neighbour. So a chain of rovers that have all met a lander, but of which none has met those beyond its neighbours, can still drop a plan.
