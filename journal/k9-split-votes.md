# K9: a task whose differing runs both got votes stays unaccepted (half open)

**Found by** the hostile schedules of crates/core/tests/nodes: 11.5% of disputed tasks.

**Cause.** A member has one vote for a task in a term, and every run that got one is a suspect in the next, where only a run that equals all suspects can win.

**What is fixed: it says so.** Such a task was `saved` for good, and `wait` hung. It is now `failed` once no confirmed result can get a majority, in this term or a later one (`TaskCell::is_split`). `why` names the cause, and what was built
on it is stuck. The hostile schedules now require that of every task that stays open. My first rule counted refused and abandoned runs as not yet compared, and nine of 64 seeds showed it. Runs that were lost unsaved, and two equal runs on one node, did the same to 12 of 2,700.
The first test of this bug showed no split at all: every node ran the task wrongly, and no vote stood. It passed without the fix, which gave it away.

**What is open: it is not accepted.** No code was tried for that. A new term could clear a suspect if its answers showed who had voted for what, and that too few had. [acceptance-by-terms.md](acceptance-by-terms.md) says why that frees fewer than it
seems. It changes the rules that carry promise 3, and the model check with them. It takes a program that gives differing bytes, and `redo` is the way out.

**Tests.** `a_task_whose_votes_are_split_for_good_has_failed` in crates/core/tests/nodes/dead_ends.rs.
`a_task_is_accepted_though_two_differing_runs_got_votes` in crates/core/tests/nodes/known_issues.rs is expected to fail.
