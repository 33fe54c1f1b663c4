# An order of 0.5.0 kept later cancels from a standing plan's other id

**Found by** a tester that is a model, [on real nodes](../../tests/bugs/old-order-splits-standing-plan/README).

**How it showed.** A standing plan was amended under 0.5.0, and cancelled after the upgrade. A cut-off rover that took the same file with a new version went on running it.

**Cause.** Since [an earlier fix](upgrade-stops-surviving-standing-plan.md), any old order kept a standing plan apart from its file's other ids.

**Fix.** It stays apart only if its old orders call off its last repeat.

**Test.** `an_amendment_from_before_the_upgrade_keeps_no_cancel_from_the_files_other_id` in crates/core/tests/nodes/standing/rollouts.rs fails without the fix.

**Cost.** A single repeat that was called off for one twin under 0.5.0 may be left out for both.
