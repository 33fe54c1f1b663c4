# The swarm missed a takeover

**Found by** the swarm, seed 1085013055: "no node took over" a repeat of a standing plan.

**Cause.** It was the simulator's fault. A lander took the plan over and made two repeats, and its power was cut in that step. Of a step that reaches the disk, the simulator tells the audit the facts that bind,
takeovers among them. It left out the notice that says which repeat a plan is, so the audit dropped the takeover of a plan that it did not know.

**Fix.** That notice is passed on too. The check is as it was, and no node changed.

**Test.** `a_takeover_counts_though_its_node_crashes_as_it_makes_the_repeat` in crates/sim/tests/sim/swarm.rs plays that seed, which failed before. A change to the nodes' timing can move the cut out of that step.
