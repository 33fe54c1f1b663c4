# A peer said that a halted run was running

**Found by** a tester that is a model, on real nodes. `why` on a peer said "is running" 9 seconds after the holder's slot-hours had stopped the run.

**Cause.** A node lists its long runs in its status. A new throttle had that sent at once, but a spent budget left it to the next period, up to two minutes later.

**Fix.** A node sends its status whenever a budget or a throttle halts a run.

**Test.** `a_peer_hears_at_once_that_a_spent_budget_has_halted_a_run` in crates/sim/tests/sim/sleep.rs, which failed before.
