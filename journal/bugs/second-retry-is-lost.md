# A retry was lost to the failure of an earlier one

**Found by** a tester that is a model, on real nodes. A failed task was retried at its home, and failed again. A cut-off
rover then took a retry too, and saved a result. After the cut the task went back to `failed`.

**Cause.** Each retry raised the round by one from what its node knew, so both began the same round, which the second
failure had ended.

**Fix.** A retry's round is also at least its mission time, in steps of 10 seconds. A higher round only frees votes for
giving up, as any retry does, so a wrong clock cannot give a second result.

**Test.** `a_retry_counts_though_an_earlier_one_that_it_had_not_heard_of_has_failed`, in
`crates/core/tests/nodes/failures.rs`. It failed before the fix.

**Cost.** A few bytes in the cell of a retried task. Two retries still count as one if the later node's clock reads no
later than the first one's did, to within that step. `known_issue_it_counts_though_its_node_s_clock_is_slow` is expected to fail. A fix needs an id for each retry in the task's cell, and was not tried.
