# A signal failed `chmod` and `utime` of a task's own files

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/signal-fails-held-chmod/README) tells how it showed.

**Cause.** Without namespaces, [the guard of others' modes](k23-tasks-change-modes.md#without-namespaces) held those calls up in every try, and an interrupted try still counted.

**Fix.** An interrupted try is only a survey. If it was refused nothing, the next is not guarded. Otherwise it stays guarded, and counts only if no call is interrupted.

**Options that lost.** To guard every try and give no result would stop correct programs with a timer.

**Test.** `guards::no_try_counts_in_which_a_signal_failed_a_guarded_call`, which failed before.

**What is left.** A change to another's file that the survey did not reach goes through, as every one did in 0.7.0. A right result came before that guard. `known_issues::without_namespaces_a_task_whose_signals_end_its_first_try_is_not_guarded` shows it.
