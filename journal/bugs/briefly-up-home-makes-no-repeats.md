# A lone home that was only ever up briefly made no repeats

A tester that is a model saw it. A cut-off home that ran for 25 minutes after each start stopped making the repeats of its standing plan.

**Cause.** It waited for a sync, or for 30 minutes of this start, since until then the disk may be old and the clock wrong.

**Fix.** It makes repeats after five minutes, by when it has met whoever is in reach. An old disk only makes a repeat twice, as two homes may.
It trusts its clock that soon too if its last start ended with the same doubt. The profile on disk already shows that, so no new record was needed.

**Cost.** A lone node whose clock is fast in two starts running runs tasks early after 5 minutes, and not 30. Witnesses still accept none before its time.
A home that never runs for five minutes makes no repeats.

**Test.** `a_lone_home_that_is_only_ever_up_briefly_makes_repeats` in crates/core/tests/nodes/standing.rs failed before the fix.
