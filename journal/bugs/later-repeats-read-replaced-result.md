# Repeats that are made after a revision of their input still read the old result

A tester that is a model found it by reading. It is open.

**Cause.** A repeat is made from the standing plan's file alone, so that all nodes make the same plan. No fix has been tried in code.

**Advice.** Revise each repeat with its file, or submit a standing plan that names the new version.

**Test.** `a_repeat_that_is_made_after_a_revision_reads_its_result` in crates/core/tests/nodes/revisions/times.rs is expected to fail.
