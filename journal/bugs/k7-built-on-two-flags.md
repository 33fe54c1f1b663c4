# K7: a result that is built on two flagged tasks is served

**Found by** reading, in [names-with-two-sources.md](../decisions/names-with-two-sources.md).

**How it showed.** A route read a map whose duplicate had differed, which is flagged and readable, and a short gather, which is refused. The route was served.

**Cause.** The trace keeps one cause for each task, the first that it finds, and only that was asked whether it is refused.

**Fix.** The causes that refuse go first: raw clashes, [short runs](built-on-short-gather-served.md), and names that two plans accepted or that raw data has too. All can be told from the ledger.

**The option that lost.** Keeping every cause of every task would multiply a map that reaches millions of tasks.

**Test.** `work_on_two_flagged_results_is_refused_if_either_is` in crates/core/tests/nodes/names/verdicts.rs.

**Cost.** None.
