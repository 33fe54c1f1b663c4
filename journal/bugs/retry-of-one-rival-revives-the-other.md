# A retry for one id of a file revived the other

**Found by** a tester that is a model, on real nodes. A cancel had stopped both ids of one file. A retry for one of them
revived both, and the one that was meant to stay cancelled won. It was a regression of 7cf87552.

**Cause.** The retry was not passed on to the rival, but its undoing of the shared cancel was. A cancel for one id undid a shared retry in the same way.

**Fix.** An order for one rival undoes a shared order under that order's id for one rival, which is not passed on.

**Wrong guess.** Letting the retry only override the cancel. `status` would then have called the task `overridden`, and advised a new cancel.

**Test.** `a_retry_for_one_rival_leaves_the_other_cancelled` and `a_cancel_for_one_rival_leaves_the_other_retried`, in `crates/ledger/src/ledger/undoing.rs`.

**Cost.** One more tally in such a task. The formats are unchanged.
