# cancel-overtakes-retry

**Found by** a tester that is a model, on real nodes with no fault, in a trial of the fix for [cancel-overtakes-plan](cancel-overtakes-plan.md).

**How it showed.** A plan held released data back. A cut-off rover retried a second, cancelled plan that reads the data, and then cancelled the first.
A contact of 8 s brought the cancel but not the retry, and both landers deleted the data.

**Cause.** Only plans and pins went ahead of the batches that both sides compare. The earlier fix had overlooked that a retry holds data back too.
So does a retry of a standing plan's repeats. And a pin that was given in the opening waited for its end, while the comparison read the live ledger.

**Fix.** The retries that the peer may lack go ahead of other tokens, without the rest of their cells. So does a pin that is given in the opening.
At first that held only ahead of a cancel, which [was too little](skip-overtakes-pin.md).

**The option that lost.** Taking cancels out of the comparison and sending them last. It would make new cells for every batch, and a cancel would wait for the longest part of a contact.

**Test.** `no_cancel_gets_ahead_of_an_earlier_retry_or_of_a_pin_in_the_opening` in crates/core/tests/nodes/pins.rs ends the contact after each message in turn.
It failed before for a retry, and for a pin without that half of the fix.

**Cost.** A retry is sent twice in the opening of a contact.
