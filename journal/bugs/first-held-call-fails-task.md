# A signal that ends a run's first held call fails a sound task

**Found by** a model, when `no_call_is_held_in_the_try_that_counts_if_a_signal_could_interrupt_it` failed 7 times in 36 on a busy machine.

**Cause.** Without namespaces or the sandbox, the warden learns that a try is at risk only from the calls that it sees. A call that a signal ends before that leaves no trace, and the program died of its first.

**Fix.** A program without checkpoints that fails before the warden has seen any held call gets up to three more tries, which are watched alike.
A first fix tried any failed program again unwatched. That [resumed a failed try](failed-run-resumes-and-is-accepted.md) and [missed refusals](retry-after-failure-is-unwatched.md).

**Test.** `a_call_that_is_interrupted_before_the_warden_sees_it_fails_no_task`, which interrupts the first try. `known_issues::a_run_fails_if_its_first_held_call_is_interrupted_in_every_try` shows that a run still fails if all four are hit.

**Cost.** On such nodes a program that fails before it writes any file is started four times in each run.

**What is left.** A try counts if the program ignores that error and the warden sees none of its other calls. The run is unsure, so a wrong result takes the same race in two runs.
`known_issues::a_try_counts_if_it_ignores_that_its_only_held_call_was_interrupted` shows it.
