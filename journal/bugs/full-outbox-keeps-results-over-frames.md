# A rover with a full outbox kept its results and refused frames

A tester that is a model found it on real nodes of 0.7.0, with [a script](../../tests/bugs/full-outbox-keeps-results-over-frames/README). It refused frames after 58 MB of 100, beside ten results that no peer had been offered.

**Cause.** Results counted as unoffered only if no peer was in touch as their pack closed, and a route for letters is always in touch.

**Fix.** Every pack of results is unoffered until it is consigned. With a peer in touch it gets its record only after a minute, so the usual pack costs no write.

**Test.** `results_that_were_never_offered_make_way_though_a_peer_was_in_touch` in crates/sim/tests/sim/reserve.rs, with a slow link. The rover took 4,360 MB before, and over 6,000 now.

**Cost.** A pack that closed in the minute before a restart counts as offered.
