# A pack that was posted on a dead route waited behind all others on a live one

**Found by** a model that read the code. Another showed it in the simulator; it was not tried on real nodes.

**How it showed.** A lander posted an urgent item to an archive that was destroyed. Two days later it had yet to reach the other archive, whose link was busy with ordinary data.

**Cause.** A pack that is in the post ranks last on every route, and one of which no word ever came counted as in the post for good.

**Fix.** Once a route has given no word of a pack for a sol, that no longer counts on another route, unless that one has stopped answering too.

**Test.** `what_was_posted_on_a_dead_route_does_not_wait_for_a_busy_one_to_fall_idle` in crates/sim/tests/sim/letters/passes.rs, which failed before.

**Cost.** A pack whose receipt takes over a sol may cross a second route at its own rank.
