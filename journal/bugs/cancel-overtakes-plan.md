# cancel-overtakes-plan

**Found by** a tester that is a model, on real nodes with no fault, in a trial of the fix for [release-overtakes-pin](release-overtakes-pin.md).

**How it showed.** A plan held released data back. A cut-off rover submitted a corrected plan, and cancelled the first a few seconds into its next contact. Both landers deleted the new plan's input.

**Cause.** A cancel lets data go as a release does. It was pushed at once, or went with the batches that both sides compare, a round before a new plan's header.

**Fix.** Headers and pins go ahead of the comparison, and a cancel that is given in the opening waits for its end. A keeper that has a header deletes nothing until it has the definition.

**Test.** `no_cancel_gets_ahead_of_an_earlier_plan_or_pin_wherever_a_contact_ends` in crates/core/tests/nodes/pins.rs failed before.

**Cost.** One more message in an opening that has new plans or pins, and token state [waits behind those](pins-delay-token-agreement.md).
