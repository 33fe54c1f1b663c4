# Nodes that know of a mismatch accept a run that was decided without it

**Open.** Found by a tester that is a model, on real nodes.

**How it showed.** A home counted a majority for one run as a contact ended. The rovers then found a mismatch and said `disputed`. At the next contact they accepted that run.

**Cause.** Since f8b0c9a9, a node accepts any decision that it hears of. Before that the same run won, but the home said `accepted` at once.

**Why it stays.** A node that hears of a decision cannot tell whether a third node has heard of it too, and has told its clients. To refuse the run could take that acceptance back.
No change was tried in code. The task stays flagged.

**Test.** The script tests/bugs/known-mismatch-accepted-on-one-run.
