# rover-chain-drops-plan

**It is open.** [The manual's limits](limits-of-the-manual.md#rover-chain-drops-plan) has who found it, how it shows and its cause.

**What was designed.** A rover with no lander within two hops would say so in its scope, and every node that hears of it would carry its tokens and packs as it does a neighbour's.

**Why it was not built.** Scopes only grow. Every team that is cut off at a start would say so, and the whole fleet would follow its plans until they restart, which is what scopes are there to prevent.
It needs scopes that can shrink, or a count of hops to the nearest lander. No code was tried. No data is lost, and no answer is wrong.

**Test.** `a_plan_reaches_the_end_of_a_long_chain_of_rovers` in crates/sim/tests/sim/basins.rs is expected to fail.
