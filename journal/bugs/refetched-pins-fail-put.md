# refetched-pins-fail-put

**Found by** a tester that is a model, on real nodes, in a trial of the fix for [put-counted-twice-on-small-file-system](put-counted-twice-on-small-file-system.md), which caused it.

**How it showed.** A rover evicted pinned copies for a long put from a pipe, fetched them again into that room, and refused the put as full.

**Cause.** Staged bytes counted as free for every tenant.

**Fix.** They count so only for puts and outputs, whose bytes they are.

**Test.** `the_room_of_a_put_that_is_under_way_is_not_given_to_a_pin` in crates/core/tests/nodes/room.rs failed with staged bytes counted as before.

**Cost.** None.
