# Enter closed the Amend dialog and sent nothing (W2)

**Found by.** A tester that is a model, in Chromium on real nodes.

**How it showed.** A priority was typed and Enter pressed. The dialog closed as on success.

**Cause.** Enter presses the first submit button of a form, which was "Go back".

**Fix.** "Go back" is a plain button. A priority and a deadline also go as one order now, so that neither is given
alone. It costs nothing.

**Test.** "Enter gives an amendment, as one order" in crates/console/browser/orders.test.js.
