# retried-verify-never-finishes

**Found by** a tester that is a model, on real nodes, before the release of 0.4.0.

**How it showed.** A `verify` task was cancelled between its two runs, released and retried. It made its second run, and stayed `saved` for good.

**Cause.** A release deletes the unaccepted result of a cancelled task, and fingerprints were kept only of accepted ones. The deleted run still counted as one of the two.

**Fix.** A node that deletes a released run which is neither accepted nor refused [posts](k11-uncompared-after-a-lost-home.md) its fingerprint, and later runs are compared with that.
The same mistake stopped a task whose run was released before its input was accepted: only the manifest said what it had read. That run is now
[passed over](reader-of-cancelled-twin-never-accepted.md), and the task runs again.

**Tests.** `a_task_that_is_retried_after_its_first_run_was_released_finishes` and `a_retried_task_finishes_though_its_run_was_released_before_its_input_was_accepted` in
crates/core/tests/nodes/names/released.rs.

**Options that lost.** Refusing the deleted run would free its votes, though a cut-off node may have accepted it. Not counting it would hide a mismatch.

**Cost.** Up to 26 bytes in every node's ledger for each result that is released before it is judged.
