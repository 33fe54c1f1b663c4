# A long manifest left a pass idle

**Found by** a model that read the code. Another showed it in the simulator; it was not tried on real nodes.

**How it showed.** A pass of 90 seconds at 250 kbit/s carried one of four small packs whose items had long names.

**Cause.** A manifest of over 64 kB goes in a delta, and no cargo leaves until it has. That delta waited for the ration of state, which is 32 times as long as the last one took, or up to ten minutes.

**Fix.** A delta with a manifest does not wait for the ration.

**Test.** `long_manifests_do_not_leave_a_pass_idle` in crates/sim/tests/sim/letters/passes.rs, which failed before.

**Cost.** While such packs are posted, state goes with each, and so may take more than its share of the link.
