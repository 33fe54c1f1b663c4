# The example alerts missed a late flag

**Found by** a tester that is a model, with [a script](../../tests/bugs/alert-misses-late-flag/README).

**How it showed.** A returning rover had a task flagged after 20 newer plans had ended, and no alert fired.

**Cause.** Such plans are summed as `earlier`, which the rules left out, since that sum also rises as a plan joins it.

**Fix.** Two more rules fire when that sum and the sum over all plans both rise.

**Test.** The last case of examples/deploy/alerts-test.yml, for `promtool`.

**Cost.** Those alerts do not name the plan.
