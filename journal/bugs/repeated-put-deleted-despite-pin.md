# A repeated put was deleted though it was pinned

A tester that is a model found it on real nodes of 0.7.0, with [a script](../../tests/bugs/repeated-put-deleted-despite-pin/README). The rover deleted it as its keepers confirmed, and spent the next cut without it.

**Cause.** `review_standby` asked only whether a running task read it.

**Fix.** It asks for `Hold::OF_A_COPY`, as every eviction does. A confirmed standby that is held makes way on the rung of pinned copies.

**Test.** `a_pinned_repeat_stays_until_it_is_unpinned_or_raw_data_needs_its_room` in crates/core/tests/nodes/puts/standbys.rs, which failed before.
