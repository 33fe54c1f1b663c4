# A revision on a rover replaced accepted results by tasks that could never run

A tester that is a model saw a pinned mesh replaced after its raw data had been deleted.

**Cause.** A released result that was not on the revising node counted as gone.

**Fix and cost.** Those of [another bug with this cause](revision-drops-own-held-input.md). With that fix the script passes.

**Test.** `a_revision_keeps_a_released_result_that_cannot_be_made_again` in crates/core/tests/nodes/revisions/followers.rs.
