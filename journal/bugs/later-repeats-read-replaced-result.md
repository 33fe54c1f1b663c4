# Repeats that were made after a revision of their input still read the old result

A tester that is a model found it by reading, and another showed it on real nodes. It needed no fault.

**Cause.** A repeat was made from the standing plan's file alone, so that all nodes made the same plan.

**Fix.** A repeat lists substitutes for its inputs, and one that was made too early [is made again](../decisions/repeats-follow-their-inputs.md).

**Test.** `a_repeat_that_is_made_after_a_revision_reads_its_result` in crates/core/tests/nodes/revisions/times.rs failed before the fix.
crates/core/tests/nodes/standing/renewals.rs has the cuts, redos and orders.
