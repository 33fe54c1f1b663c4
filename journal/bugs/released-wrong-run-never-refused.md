# A task stayed failed on a wrong run that had been released

**Found by** a model that read the code. A test of real nodes in one process then showed it.

**How it showed.** A task failed three times on a wrong, undecided input. Both were cancelled, and the input was released. A node that had not heard of the failures retried both. The input was
made again and accepted, and its reader stayed `failed`.

**Cause.** A reader gets its attempts back once a run of its input is marked as refused. Only a node that held the run's bytes marked it so.

**Fix.** A run that is posted as deleted is refused too, if its fingerprint differs from the accepted one.

**Test.** `failures_on_a_wrong_run_do_not_count_though_it_was_released` in crates/core/tests/nodes/names/released.rs.

**Cost.** The refused run stays in its task's cell, as any other does.
