# A lone home that is only ever up briefly makes no repeats

**Open.** A tester that is a model saw it. A cut-off home that runs for 25 minutes after each start stops making the repeats of its standing plan. With 45 minutes it goes on.

**Cause.** `repeat_in_time` in crates/core/src/node/plans/standing.rs waits for a sync, or for 30 minutes of this start. Until then the disk may be old and the clock wrong.

**Test.** `known_issue_a_lone_home_that_is_only_ever_up_briefly_makes_repeats` in crates/core/tests/nodes/standing.rs is expected to fail.

No fix has been tried. The wait could be added up over starts, which needs a record on disk.
