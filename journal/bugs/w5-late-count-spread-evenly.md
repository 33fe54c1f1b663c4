# A finished plan's outlook put late tasks in the wrong priority (W5)

**Found by.** A tester that is a model, in Chromium on real nodes.

**How it showed.** All 40 tasks of priority 8 were on time, and most of priority 3 were not. The page and `status` ended
at "19 of 40".

**Cause.** Only the plan's number of late tasks was known, and `expectations.rs` spread it evenly.

**Fix.** Each task's cell now [says whether it was late](on-time-tasks-counted-late.md). Tasks that an earlier release
accepted have no such note, and their count is still spread.

**Test.** `lateness::late_tasks_count_against_their_own_priority` in crates/core/tests/nodes.
