# delivered-result-deleted-unread

**Found by** a tester that is a model, on real nodes.

**How it showed.** A result was released while the rover that was to get it was cut off. The rover returned, its feed said `final`, and 20 seconds later no node had the bytes.

**Cause.** Only eviction honoured the ten minutes that a client has to read a result.

**Fix.** A release honours them too, unless it was given on that very node. I added that when the script `released-twin-hides-kept-result`, which releases on the home and waits for the room, no longer set up.

**The option that lost.** Waiting only where the release came before the result. A release a second after the delivery breaks the same promise.

**Test.** `a_delivered_result_that_is_released_stays_for_its_time_to_be_read` in crates/core/tests/nodes/fetches.rs failed before.

**Cost.** The room of a result comes back up to 20 minutes after it was last announced, and a start announces results again.
