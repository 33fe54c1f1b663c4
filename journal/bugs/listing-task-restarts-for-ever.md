# A task that lists its folder began afresh whenever it reached its end

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/listing-task-restarts-for-ever/README) tells how it showed.

**Cause.** What the void try had taught lasted only for one run, so each morning's run had the link again.

**Fix.** [One judge](../decisions/one-judge-for-a-try.md) ends such a try at its first checkpoint, and each checkpoint holds the lessons.

**Test.** `tries::programs_give_what_they_do_by_hand_with_a_shutdown_at_each_checkpoint` in crates/runner/tests/tasks, which failed before.

**Cost.** A few bytes in each checkpoint.
