# Slow rovers handed all urgent work to one fast node

**Found by** a tester that is a model, on real nodes. [Its report](../../tests/bugs/slow-rovers-hand-all-to-one-fast-node/README) has the details. It came with 4cdb068e, and was in no release.

**How it showed.** Six rovers stood idle while a lander of twice their speed ran twelve tasks one by one. Seven were late, where none had been.

**Cause.** A task that would take a third of its time left went to the fastest peer, whatever the market said. Nothing looked at that peer's queue.

**Fix.** The rule is undone, and kept as [a patch](../decisions/the-slowest-urgent-maps.md#what-was-undone). A sound one must know when the peer would finish, with all that other rovers hand it at the same moment.
The market's prices already stand for that, and the rule was there to overrule them.

**Tests.** The script, and `slow_rovers_share_urgent_work_that_one_fast_node_cannot_finish` in crates/sim/tests/sim/scheduling/urgent.rs, which fails with the rule.

**Cost.** A far too slow rover can again begin a task that a busy mate would have finished in time. The rule had saved 5 of 475 maps on two seeds.
Its test, `a_scout_that_is_far_too_slow_starts_none_of_a_burst_of_frames`, is in the patch.
