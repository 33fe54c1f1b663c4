# K9: a task whose differing runs both got votes stays unaccepted (open)

**Found by** the hostile schedules of crates/core/tests/nodes: 11.5% of disputed tasks.

**Cause.** A member has one vote for a task in a term, and every run that got one is a suspect in the next, where only a run that equals all suspects can win.

**Not fixed, and no attempt was made.** A new term could clear a suspect if its answers showed who had voted for what, and that too few had. [acceptance-by-terms.md](acceptance-by-terms.md) says why that frees fewer than it
seems. It changes the rules that carry promise 3, and the model check with them. It takes a program that gives differing bytes, and `redo` is the way out.

**Test.** `a_task_is_accepted_though_two_differing_runs_got_votes` in crates/core/tests/nodes/known_issues.rs is expected to fail.
