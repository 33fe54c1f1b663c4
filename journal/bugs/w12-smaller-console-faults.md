# Six smaller faults of the console (W12)

**Found by.** A tester that is a model, in Chromium on real nodes.

**How it showed.** Retry promised attempts to a task whose runs never agree. A holder's link counted 2 tasks and listed
4. Nothing said that `daily-12` repeats. Amend with no match, and a damaged download, gave no cause. A right-to-left
override in a name reversed the sentence around it.

**Cause.** The holder's count is of waiting tasks, and its link had no state. A node that finds damage in mid-answer can
only break off. Names were isolated only where the page placed them itself, and not inside the node's sentences. The
rest were missing words.

**Fix.** The link lists the holder's waiting and stuck tasks. `dom.js` spells out the characters that turn text,
everywhere but in a draft or a dataset's own text. The dialogs, the download and a repeat's page say what was missing.
It costs nothing.

**Test.** The last five tests in crates/console/browser/knowledge.test.js. That of the download breaks the answer off in
the browser, and damages no disk.
