# A small node stands idle between tasks

**Found by** a tester that is a model, on real nodes. **It is [closed](../decisions/inputs-take-turns-on-a-small-node.md).**

**How it shows.** Twelve tasks of a minute each need most of their only host's disk. On links that carry an input in a second, they take 83 simulated minutes.

**Cause.** The next task's inputs are asked for while the running one still reads its own, so they are refused for lack of room. The room that a node tells of counts those copies as free all along.
So the sender hears of no change, and offers them again only with its chores, ten minutes later.

**What was not built.** The node could put such a pack off instead of refusing it, which the sender tries again sooner. But inputs that [drive each other out](inputs-drive-each-other-out.md) would then do so faster too.

**Test.** `known_issues::tasks_whose_inputs_take_turns_on_the_disk_run_without_long_gaps` in crates/sim/tests/sim/cramped.rs.
