# The form for plans kept an old verdict, and wiped new text (W10)

**Found by.** A tester that is a model, in Chromium on real nodes.

**How it showed.** "Is valid" stayed after the plan was edited. Text typed during a submit was wiped when the answer
came.

**Cause.** An answer was applied to the form as it was then, and not as it had been when the question was sent.

**Fix.** An edit removes a check's verdict, and a check's answer is dropped if the form has changed since. A receipt
empties only a form that has not. It costs nothing.

**Test.** "a check's verdict goes when the plan is edited" and "what is typed while a plan is on its way is kept" in
crates/console/browser/knowledge.test.js.
