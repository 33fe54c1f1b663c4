# The history check saw tasks go from saved back to waiting

**Found by** CI on a busy host, and then in several of 56 more runs. Its check of promise 5 failed for tasks that read the kind `roll`, whose bytes are random.

**Cause** (read). Since [every script runs twice](../decisions/every-script-runs-twice.md), a first roll often loses to two later ones. The results that were built on it are then refused, so their task waits again, unflagged and with the same token. The check allows no such step.

**Change.** `roll` and `noise` have `checks_writes`, as the manual now asks of a program whose bytes vary. They then run as they did in 0.5.0. This changes the test's workload, and no second model has judged it. No check was changed.

**Fix.** A task whose input loses must go back like this, but its `revision` did not show that it had, so a client could not tell which of two answers was the later. `revision` now ends with the number of results that were refused or deleted, if there are any.

**Test.** `a_task_that_goes_back_to_waiting_with_the_same_token_counts_a_setback`, in crates/core/tests/nodes/mismatches.rs.
