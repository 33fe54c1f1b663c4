# The top bar spoke for a node that had not answered (W9)

**Found by.** A tester that is a model, in Chromium on real nodes.

**How it showed.** A node under SIGSTOP showed as in contact for 30 s. On a "Not known here" page the bar never changed.

**Cause.** The bar was drawn only when a view had loaded or timed out, and from the last answer. A refusal does not say
how the node stands.

**Fix.** After three seconds of waiting the bar says "no answer yet". After a refusal the page asks the node how it
stands, which costs one small request.

**Test.** "a node that is frozen is not shown as in contact" and "the top bar follows the node on a page that it cannot
answer" in crates/console/browser/knowledge.test.js.
