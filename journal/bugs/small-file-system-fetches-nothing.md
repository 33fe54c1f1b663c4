# small-file-system-fetches-nothing

**Found by** a tester that is a model, on real nodes, in a trial of the fix for [pins-churn-on-small-file-system](pins-churn-on-small-file-system.md), which caused it.

**How it showed.** A lander whose file system was smaller than its `storage` kept others' data up to 88% of it. Then a `get` of 1 kB waited for good, and said that it needed 1 kB and could free 24 MB.

**Cause.** A fetch had to leave an eighth of the file system free, and a guest only a twentieth. Guests cannot be evicted.

**Fix.** One margin for fetches, of a twelfth, and guests stay half the reserve above it. A shortage no longer counts the margin as free.

**Test.** `a_keeper_that_has_taken_all_it_can_still_fetches_what_it_asks_for` in crates/core/tests/nodes/room.rs failed before.

**Cost.** On such a file system a lander keeps up to 89% for others, where it kept 95%.
