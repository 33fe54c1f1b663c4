# Nodes that know of a mismatch accept a run that was decided without it

**A limit.** Found by a tester that is a model, on real nodes.

**How it showed.** A home counted a majority for one run as a contact ended. The rovers then found a mismatch and said `disputed`. At the next contact they accepted that run.

**Cause.** Since f8b0c9a9, a node accepts any decision that it hears of. Before that the same run won, but the home said `accepted` at once.

**Why it stays.** A node that hears of a decision cannot tell whether a third node has heard of it too, and has told its clients. To refuse the run could take that acceptance back.
To fail the task is no better, since a failed task is never accepted. And a home that waits for every node before it decides breaks promise 4. The task stays flagged.

**What changed.** The manual promised more than that, and the home's `why` said that the task "needs 1 more vote". The manual now states the limit, and `why` says "is decided".

**Test.** The script tests/bugs/known-mismatch-accepted-on-one-run requires those words, the decided bytes and the flag.
`a_node_that_has_counted_a_majority_says_that_the_task_is_decided` is in crates/core/tests/nodes/unsure.rs.
