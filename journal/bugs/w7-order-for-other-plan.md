# A task's page cancelled another plan's task (W7)

**Found by.** A tester that is a model, in Chromium on real nodes.

**How it showed.** Two plans made `map/1`. It was opened from one and cancelled, and the other plan's task stopped.

**Cause.** The page's address held only the name, and `/v1/why` answers for one of its makers.

**Fix.** Links from a plan carry the plan. If the node explains another plan's task, the page says so, shows the task of
its own plan, and leaves out the other's inputs and logs. The dialog names the plan. It costs one more request in that
case.

**Test.** "a task of two plans is cancelled in the plan that it was opened from" in
crates/console/browser/orders.test.js. A first version did not set up, since a node refuses a second maker of a name.
The plans are now submitted on nodes that are apart.
