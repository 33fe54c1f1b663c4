# A visiting rover got right, older results flagged

**How it showed.** A tester that is a model tried to break [the rules for doubts](../decisions/doubts.md). A `distrust` was given on a lander that was cut off, and a rover came over from the keepers 14 hours later. That lander then flagged results from before the order. 0.7.0 did not do that.

**Cause.** It took "all have spoken since the result fell overdue" for "none can date it". But the keepers had not heard of the order. Asking for a second, later word would not do, since no visitor need ever go back.

**Fix.** For a result without a date, the node first asks for a sweep, which shows that each node has heard of the doubt. The wait for their next word counts from then.

**What is left.** Keepers that are away for the whole `silence` are not waited for, so their right results can still be flagged.

**Test.** `a_visitor_does_not_get_older_results_flagged` in crates/sim/tests/sim/distrusts.rs failed before.
