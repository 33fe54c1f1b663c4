# A team's idle panel drifted to the landers

**Found by** a tester that is a model, on real nodes. [Its report](../../tests/bugs/idle-team-panel-drifts-to-landers/README) has the details. It came with b63ec63f, and was in no release.

**How it showed.** Four rovers drove out of reach one by one, three hours apart. A first plan that named them as its witnesses was not accepted, with all four linked.

**Cause.** A team opened a term ahead for the plans that might name it. Like any term, it gave the seats of absent members to those who stayed. So the votes were with the landers before there was a plan.

**Fix.** Opening ahead is undone, and kept as [a patch](../decisions/the-slowest-urgent-maps.md#what-was-undone). Such a panel again begins with its first plan. No rule of voting changed.
An idle panel could instead seat only its witnesses. That was not built: nodes would have to agree on whether it has a plan, and it would need rules for retired witnesses.

**Tests.** The script, and `a_team_that_left_one_by_one_accepts_the_first_plan_that_names_it` in crates/sim/tests/sim/first_witnesses/teams.rs, which fails with a term opened ahead.

**Cost.** Three of five rovers cannot begin by themselves with the first plan that names their team, as in 0.7.0. Opening ahead had saved 7 of 1,006 maps on four seeds. Its test is in the patch.
