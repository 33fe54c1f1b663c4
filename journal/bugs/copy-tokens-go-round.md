# Cramped rovers passed copy tokens round without end

A developer that is a model [saw it](loops-of-full-nodes.md#seen-and-not-traced) in seed 3002000149, and another staged it in the simulator.

**How it showed.** Four rovers of 300 MB stand in a ring with 300 MB of raw data, and two of them meet a full lander. With no fault and no new data, they took 329 copy tokens in the twelfth hour.
Nine of 24 random small fleets did the same. Seed 2345150020 spent its events on it, in a fleet with no lander.

**Causes.** Five rules pass a duty between equals, and all but one go by the two nodes' loads.

- In the ring, one passes a stuck pack nearer to a lander, which uses up that rover's room. Another then passes it back to the rover with more.
- In the seed, raw data went round in that way, so each rover's room kept changing between none and about 10 MB. A rover knows its own room, but its peers' only as of 14 seconds ago.
  So each found itself full and the others not, and results, which still fitted, went round as fast as the links answered. Neither rule is part of [the limit on room](mates-result-takes-two-days.md), which was suspected.

**Fix.** A token's number counts its pack's moves. From 16 on, its keeper passes the duty to an equal only if that is nearer to a way out. That order does not depend on any load, so every chain ends.
Second copies, repairs and draining to a higher role go on as before. `would_go_round` in `hauling/keeping.rs` answers for all the rules.

| Option, each only argued | Why not |
| --- | --- |
| Pass no duty that the peer would then pass back | It finds no circle of three, and none that rests on old news. A small rover between a large one and the lander would get nothing to carry |
| Remember the packs that came back | An eviction or a restart forgets them. And if the far rover is the one that must keep the pack, it stays there when the lander has room again |
| Wait twice as long after each move | It never ends, and after a long jam each hop to the lander waits as long again |

**Tests.** The three in crates/sim/tests/sim/full/resting.rs. The two staged ones failed before, and the third is the seed.

**Cost.** A pack can still come back a few times before it rests. After that it no longer moves to a rover that merely has more room. It lies in room for guests, and so takes none of the two days.
