# A fork sent coming repeats back to a corrected redo

**How it showed.** A tester that is a model tried to break [the sharing of verdicts among repeats](redo-freezes-home-of-repeats.md). Two sides of a cut corrected one task. All coming repeats but the first then read a redo of the text that both had corrected, with no mark.

**Cause.** `Chooser::fitness` notes a task's own verdict before it has judged the task's inputs, and a fork ended it there. That was harmless while each repeat had its own verdicts. Once they were shared, the next repeat took the half verdict for a whole one.

**Fix.** A fork takes back the verdicts that were under way.

**Cost.** While the fork lasts, each repeat lists those tasks' inputs again.

**Test.** [The script](../../tests/bugs/fork-sends-repeats-to-wrong-redo/README), which CI runs. It failed before.
