# A dry run for a standing plan promises an order that is then refused

**Found by** a tester that is a model, [on real nodes](../../tests/bugs/standing-dry-run-promises-refused-order/README).

**How it showed.** A revision adds extra/1 to the current repeat of the standing plan n. `cancel n extra/1 --dry-run` says "would change 1 task", but the order exits 2 with "plan n-1 has no task". The same goes for `amend` and `--prefix`. Naming the repeat, n-1, works. In 0.5.0 both are refused.

**Cause.** `preview_orders` in crates/daemon/src/api/outlook.rs chooses among the tasks that now stand. `choose_repeats` in repeats.rs first checks the selection against the unrevised repeat.

**Fix.** The dry run makes the order's own check, `choose_repeats`. That takes the tasks that revisions have added to the named repeats too.
An order that names only such tasks goes to those revisions, and leaves the standing plan as it is.

**Test.** `a_dry_run_ends_as_its_order_does_for_a_task_that_a_revision_added` in crates/corvid/tests/planner/standing.rs failed without the fix. So did `an_order_for_a_standing_plan_can_name_a_task_that_a_revision_added`. The tester's script and its control pass.

**Cost.** Such a dry run looks at each named repeat that has been made. It was not timed.
