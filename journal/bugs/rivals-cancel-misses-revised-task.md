# A cancel for the losing id of a file missed the winner's revision

A tester that is a model cancelled a task on one side of a cut and revised it on the other, where the file had another id. The new task ran.

**Cause.** `copy_orders` skipped replaced tasks, so `pass_on_orders` had nothing to pass on.

**Fix.** Replaced tasks get the orders too.

**Test.** `a_cancel_for_the_losing_id_reaches_a_revision_of_the_winner` failed without the fix. The script is tests/bugs/rivals-cancel-misses-revised-task.

**Cost.** None.
