# A wide result's manifest held up tokens

**How it showed.** A tester that is a model ran a gather of 100,000 inputs. A cancel that followed its result on a thin link took 102 s.

**Cause.** All pieces of a long manifest were sent at once. The window of manifests was asked only between packs.

**Fix.** [Two pieces are on their way at most.](../decisions/bulk-is-paced.md) Between them the pack goes back in line, so a more urgent one can pass.

**Test.** `a_cancel_does_not_wait_for_a_long_manifest` in crates/sim/tests/sim/relays/wide.rs fails on 0.7.0.
