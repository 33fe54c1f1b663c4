# A restart put a running plan aside for one that had waited

**Found by** a tester that is a model, with [a script](../../tests/bugs/restart-puts-running-plan-aside/README). 93329d2f caused it.

**Cause.** A start took up plans in the order of their ids until the limit was reached. Nothing on disk said which had waited.

**Fix.** `Record::WaitingPlan` says so, and a start leaves those waiting. It takes up the others to one and a half times the limit, since a running node may have one plan beyond it, and no plan is larger than half.
A store of 0.7.0 gets that room too. Past it, its plans still take turns, which is better than a death at each start.

**An option that lost.** Preferring plans that have results, or whose home the node is. It needs no record, but a witness cannot tell so which of the plans without results it had.

**Test.** `a_start_takes_up_the_plans_that_it_had_and_no_others` in crates/core/tests/nodes/definitions/weights.rs, with and without a plan beyond the limit.

**Cost.** One more kind of record in disk format 1.9. An upgraded store may have 672 MiB of plans open.
