# A full host fetches inputs for ever, and runs nothing

**Found by** the swarm, with seed 1000000557. It is **open**.

**How it showed.** Only one rover could give 54 tasks their second run. Each read a frame of 40 MB and a shared map, and the rover had 1,346 MB. For 96 hours it fetched a frame
every half minute and dropped another. The map never reached it, though its neighbour fetched that again and again.

**Likely cause.** The rover asks for more inputs than it can hold, and a new one may drive out another that it still needs. So some frame is always asked for, and goes
ahead of the map, whose priority is 0. The ranks were not traced, and no fix was tried for lack of time.

**Test.** `tasks_finish_though_their_inputs_are_more_than_their_only_host_holds` in crates/sim/tests/sim/relays.rs is expected to fail. With larger disks its tasks finish.
