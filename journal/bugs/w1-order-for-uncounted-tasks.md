# An order from the console changed tasks that it had not counted (W1)

**Found by.** A tester that is a model, in Chromium on real nodes.

**How it showed.** While "Retry 2 tasks?" was open, 70 others were cancelled. Confirming retried all 72, and the receipt
said 2.

**Cause.** The order named every task that passed the filter, in any state, and the page lowered the node's count to its
own.

**Fix.** `selection.js` names only the failed and cancelled tasks for a retry. Cancel had the mirror fault, and now
leaves out those that are cancelled already. The receipt gives the node's count. It costs one more request for each
question.

**Test.** "a retry is for the tasks that it counted" and "a cancel is for the tasks that it counted" in
crates/console/browser/orders.test.js.
