# wait-ends-at-restart-while-catching-up

**Found by** a tester that is a model, on real nodes.

**How it showed.** `wait` on a cut-off node outlasted one restart, and exited 4 at the second.

**Cause.** It bears with a node for 5 seconds after its last answer, and did not count "catching up" as one.

**Fix.** That counts now.

**Test.** `wait_goes_on_through_a_short_absence_of_a_node_that_is_catching_up` in `crates/corvid/tests/planner/scripts.rs`.

**Cost.** None.
