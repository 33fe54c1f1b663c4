# One `get` after another waits four minutes

**Found by** a tester that is a model, on five real nodes of 0.6.0, of which one lander was linked to the others. A rover read names one after another. Four took 0.04 s or less each, and the fifth 239.8 s.

**Cause.** A node publishes its wants 16 times at once, and then once in 12 beats, which is 240 s with no plan open. A read spends several of those. Only a node that is linked to most of the fleet earns them back quickly.

**What would fix it.** A node that is idle for want of an input already asks at once, and a client's request could do the same. That was not tried.

`known_issue_a_rover_asks_at_once_for_each_of_twenty_names_in_turn` shows it.
