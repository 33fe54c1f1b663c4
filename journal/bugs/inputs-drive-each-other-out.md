# A full host fetched inputs for ever, and ran nothing

**Found by** the swarm, with seed 1000000557.

**How it showed.** Only one rover could give 54 tasks their second run. Each read a frame of 40 MB and a shared map, and the rover had 1,346 MB. For 96 hours it fetched a frame
every half minute and dropped another. The map never reached it, though its neighbour fetched that again and again.

**Cause.** The rover asked for more inputs than it could hold, and each drove out another, which it then asked for again. So some frame was always asked for, and went
ahead of the map, whose priority is 0.

**Fix.** An input that a fetch has driven out is *displaced* (`names/wants/displaced.rs`). It is known to exist, and so is its size. It is asked for again only by a task that lacks
nothing else, and by no more such tasks than fill half the room. They take turns, since an input may be out of reach, and the turns double in length with each round.
A task whose own inputs do not fit together asks for none, and goes to a neighbour that has the room. `why` says when a task's inputs are more than any
node that may run it holds. Other tasks [use the room to spare](displaced-input-not-fetched-before-cut.md).

**The option that lost.** Letting an input displace only those of later tasks. Tasks that wait for a name that never comes would then hold the disk for good.

**Tests.** `tasks_finish_though_their_inputs_are_more_than_their_only_host_holds` in crates/sim/tests/sim/relays.rs, and crates/sim/tests/sim/cramped.rs.

**Cost.** None in the reference scenario with seed 41, whose summary is the same. A displaced input comes one request later than the task's other inputs.

**What is left.** A restart forgets what was displaced, so each input may be fetched once more. `why` counts only the inputs whose size that node knows.
A task also [drove out its own input](task-drives-out-its-own-input.md), and a small node [stands idle between tasks](small-node-idles-between-tasks.md).
