# lifted-pin-revives-released-data

**Closed** by [An undoing names what it undoes](../decisions/undoing-names-what-it-undoes.md).

**Found by** a tester that is a model, on real nodes with no fault, in a trial of the fix for [unpins-jam-thin-link-for-good](unpins-jam-thin-link-for-good.md), which caused it.

**How it showed.** A dataset was pinned, unpinned, released and deleted while two rovers were away with a copy. When they came back, it returned to all nodes for good.

**Cause.** An unpin no longer overwrote its pin. The rovers heard of the pin some seconds before the unpin, and saved the last copy from the release.

**Wrong guess.** That a pin which lives a little too long is harmless.

**Fix.** An unpin is written on the pin's page too, where it means only that the pin is being lifted. Such a pin still holds a release back, but revives nothing.

**The option that lost.** Leaving lifted pins out of what is sent. The two pages' digests would then differ until the unpins had come, which is the jam again.

**Test.** `a_pin_that_was_lifted_before_a_node_heard_of_it_revives_no_released_data` in crates/core/tests/nodes/pins.rs ends the contact after each message in turn, and failed before.

**Cost.** An unpin sends two pages.

**What is left.** A node that lifts a pin of which it has not heard cannot write on that pin's page, so the pin can still arrive alone and revive the data.
`a_pin_that_was_lifted_by_a_node_that_had_not_heard_of_it_revives_no_released_data` in crates/core/tests/nodes/known_issues.rs is expected to fail. No fix was tried:
it errs towards keeping data, and every change to how pins travel has so far caused a worse bug.
