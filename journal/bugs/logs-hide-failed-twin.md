# logs-hide-failed-twin

**Found by** a tester that is a model, on real nodes.

**How it showed.** Two plans made one name, and one's task had failed. `logs` said that no run was known to have failed.

**Cause.** The call asked only the first plan that makes the name.

**Fix.** It lists the failed runs of all of them.

**The console** showed the other plan's bytes as the failed task's output. Its page now leaves out what another plan made, and "a failed task's page does not show another plan's bytes" in crates/console/browser/orders.test.js shows that.

**Test.** `the_logs_of_a_name_are_those_of_each_plan_that_makes_it` in `crates/corvid/tests/planner/scripts.rs`.

**Cost.** None.
