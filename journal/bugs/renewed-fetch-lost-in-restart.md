# renewed-fetch-lost-in-restart

**Found by** a tester that is a model, on real nodes, in a trial of K16's fix.

**How it showed.** A cut-off rover ran `get` twice, 20 hours apart, and restarted. The request ended 4 hours after the second.

**Cause.** A renewal moved the end only in memory.

**Fix.** A renewal is written too, with an hour to spare, so that a client that polls costs one write an hour. A record goes at its own end, or they would pile up for a name that is renewed for ever.

**Test.** `a_fetch_that_is_asked_for_again_stands_a_day_from_then_over_a_restart` in crates/core/tests/nodes/fetches.rs failed before.

**Cost.** A renewed request stands up to an hour longer.
