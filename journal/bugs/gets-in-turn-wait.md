# One `get` after another waits four minutes

**Found by** a tester that is a model, on five real nodes of 0.6.0, of which one lander was linked to the others. A rover read names one after another. Four took 0.04 s or less each, and the fifth 239.8 s.

**Cause.** A node publishes its wants 16 times at once, and then once in 12 beats, which is 240 s with no plan open. A read spends several of those. Only a node that is linked to most of the fleet earns them back quickly.

**Fix.** A client's request for a name that is not among the wants is published and pushed at once. After a list of 512 names the node rests for a second, so that clients cannot fill a link.

**Test.** `a_rover_asks_at_once_for_each_of_twenty_names_in_turn`, in crates/sim/tests/sim/effort.rs.

**Cost.** Each such `get` sends the node's wants to the whole fleet, where a run of them used to be batched.
