# wall-reset-prolongs-throttle

**Found by** a tester that is a model (operator), on real nodes at a728b13.

**How it showed.** A throttle of three minutes, followed by a restart with the clock reset, left a cut-off rover without slots for what would have been 100 days.

**Cause.** The record holds only the end in mission time, and a start took what was left from its own clock.

**Fix.** The ledger has the same throttle with its beginning, so a start never resumes one for longer than its whole length. No new record was needed.

**What is left.** A clock that comes back ahead still ends a throttle early. A node cannot tell that from having been off for so long.

**Test.** `a_wall_clock_that_is_set_back_does_not_prolong_a_throttle` in crates/sim/tests/sim/standing/timing.rs.

**Cost.** None.
