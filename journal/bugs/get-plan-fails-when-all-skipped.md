# `get --plan` exited 2 when every task was skipped

**Found by.** A tester that is a model, on real nodes.

**How it showed.** `corvid wait p && corvid get --plan p` failed with "no task of p has that prefix".

**Cause.** Skipped tasks are in no count of the report, and all counts being zero was taken for no match.

**Fix.** It counts the rows that were listed.

**Options that lost, and where else I looked.** A `--prefix` whose tasks are all skipped takes the same path.

**Test.** `scripts::a_plan_whose_tasks_are_all_skipped_has_nothing_to_get`.

**Cost.** None.
