# lineage-freezes-node

**Found by** a tester that is a model (planner), on real nodes at a728b13.

**How it showed.** `lineage` of a gather planned for 30,000 frames, of which a seal lists 19,000, stopped the node for a minute. `why` did the same.

**Cause.** Each question whether a name is void unpacked the seal's whole list. There was a cache, `Lists`, but each caller had to bring its own, and
several made a new one for every name.

**Fix.** The seals keep the cache themselves, as sets of name keys, and `Lists` is gone. So no caller can get it wrong. It is emptied in each round of
chores, since a long mission has thousands of lists.

**The option that lost.** A cache of the last few lists. A task with one input from each of 60 rovers would have emptied it at every name.

**Test.** `a_long_list_is_not_unpacked_for_each_name` in crates/core/tests/nodes/seals/cost.rs. A long list cost 20 times what a short one did.

**Cost.** The lists that were asked about stay unpacked until the next chores.
