# K9: a task whose differing runs both got votes stays unaccepted (half open)

Such a task now reads `disputed`: see [failure is voted on](../decisions/failure-is-voted-on.md).

**Found by** the hostile schedules of crates/core/tests/nodes: 11.5% of disputed tasks.

**Cause.** A member has one vote for a task in a term, and every run that got one is a suspect in the next, where only a run that equals all suspects can win.

**What is fixed: it says so.** Such a task was `saved` for good, and `wait` hung. It is now `failed` once no confirmed result can get a majority, in this term or a later one (`TaskCell::is_split`). `why` names the cause, and what was built
on it is stuck. The hostile schedules now require that of every task that stays open. My first rule counted refused and abandoned runs as not yet compared, and nine of 64 seeds showed it. Runs that were lost unsaved, and two equal runs on one node, did the same to 12 of 2,700.
The first test of this bug showed no split at all: every node ran the task wrongly, and no vote stood. It passed without the fix, which gave it away.

**What is open: it is not accepted.** It takes a program that gives differing bytes, and `redo` is the way out. No code was tried.

**No rule can accept every such task.** Take a term of seven seats, of which three voted for run A and three for a run B that differs. The last member is then destroyed.
It may have heard the votes for A, added its own, accepted A and told a client. It may as well have done so for B. The other nodes have had the same events in both histories, so whatever they accept is a second
result in one of them. The same holds if that member is back, but has restarted, since its disk may be an old one. One lost disk is within promise 3.
To keep votes from splitting, one member would have to choose the run first. All acceptance would then wait while that member is away.

**The proof does not cover** a split of which every member still runs, and answers. The test below is of that kind. A new term could clear its suspects if the answers said who had voted for what,
and the ledger said which runs differ. It says only which are the same, so votes for two runs may always have counted together somewhere. Both are new stored facts, in the rules that carry promise 3 and in
[their model check](../decisions/acceptance-by-terms.md#the-model-check).

**Tests.** `a_task_whose_votes_are_split_for_good_is_disputed` in crates/core/tests/nodes/dead_ends.rs.
`a_task_is_accepted_though_two_differing_runs_got_votes` in crates/core/tests/nodes/known_issues.rs is expected to fail.

`why` used to say to fix the program, though a faulty node may have made the run that differs. It now names both.
