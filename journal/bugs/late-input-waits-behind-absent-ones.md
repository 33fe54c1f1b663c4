# An input that came late waited behind absent ones

**Found by** a tester that is a model, with [a script](../../tests/bugs/late-input-waits-behind-absent-ones/README).

**How it showed.** Ten tables were put on a linked lander an hour after their plan. Behind 10,000 absent frames, the last reached its task after 206 minutes.

**Cause.** [The window](../decisions/windows.md) gives a name one trial, when it is first lacked. Raw data mostly comes after its plan, so that trial finds nothing.

| Option | Verdict |
| --- | --- |
| Group names by their template | Not built. It passes the script, but not one late frame among the absent ones of its block |
| Group them by folder | Not built. A thousand folders then crowd out another plan's few names |
| Try all names again when new data is heard of | Not built. One round of 10,000 takes up to 156 minutes |
| **The node that gets the data works out who needs it** | Built, in names/wants/foreseen.rs |

**Fix.** Every node has the plans and the tokens. When raw data arrives, it looks for unrun tasks that read it, on nodes whose lists of wants are full. It takes the pack as wanted there, and so does each node on the way.
It keeps the latest 512 such packs for each node, until the task has run or moved, or the list is no longer full.

**Test.** `an_input_that_comes_late_passes_the_absent_ones_of_its_block`, at two sizes and over two hops, failed before. Its first version passed without the fix: the late name was the task's lead input, which has a signal of its own.

**What is left.** [A restart forgets it.](restart-forgets-late-input.md) A standing fetch is in no plan, so a name that comes late among thousands of those waits for its turn, unless a client asks again.
