# A signal that ends a run's first held call fails a sound task

**Found by** a model, when `no_call_is_held_in_the_try_that_counts_if_a_signal_could_interrupt_it` failed 7 times in 36 on a busy machine.

**Cause.** Without namespaces or the sandbox, the warden learns that a try is at risk only from the calls that it sees. A call that a signal ends before that leaves no trace, and the program died of its first.

**Fix.** The kernel numbers a filter's held calls in turn. A helper under the same filter makes one before the task and one after, so a missing number shows every interrupted call.
Such a try keeps no checkpoint, and is made again with no openings held up.

**What failed before.** A first fix tried any failed program again unwatched. That [resumed a failed try](failed-run-resumes-and-is-accepted.md) and [missed refusals](retry-after-failure-is-unwatched.md).
A second guessed from the caller's signal handlers, and gave a program that failed unseen three more tries. It let a try count that ignored the error of its only call,
and let the next try [resume the checkpoint of a distrusted one](../../tests/bugs/distrusted-try-leaves-its-checkpoint/README).

**Tests.** `no_try_counts_whose_only_held_call_was_interrupted` and `none_is_kept_of_a_try_whose_held_call_was_interrupted`.
