# K11: duplicates that are never compared once the home is destroyed

**Found by** reading. The manual states it. **It is open,** and [shows on real nodes](limits-of-the-manual.md#mismatch-unflagged-after-lost-home) if the accepted result was released in a fleet without landers.

**What was tried** without a release. On the bench of crates/core/tests/nodes, the home was cut off for good, and two groups each ran a task and saved other bytes. They met ten days later. That was done with a lander and with a rover as the home, retired or
not, and with four and six witnesses. All eight cases ended flagged. Which node compared them was not traced.

**What was not tried.** Large fleets, and plans that are too old to be taken over. So the manual keeps the caveat, and there is no test.
