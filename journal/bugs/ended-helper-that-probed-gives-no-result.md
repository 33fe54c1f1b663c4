# Without namespaces, a run gives no result if it ends a helper that asked for a semaphore

**How it showed.** A tester that is a model found it on real nodes. [Its script](../../tests/bugs/ended-helper-that-probed-gives-no-result/README) tells how it showed.

**Cause.** Any end but 0 of a process that was refused a semaphore was put down to the refusal.

**An attempt that was undone.** A process that lived until `SIGTERM`, `SIGINT`, `SIGHUP`, `SIGPIPE` or `SIGKILL` ended it was spared. But one that hangs for lack of the semaphore ends in the same way.
In a test its run then finished without that process's part of the output, and a second run would be cut alike.

**Fix.** The warden [serves the semaphore](refused-semaphore-cuts-both-runs.md), so the way in which a process ends no longer matters. That page has the test and the cost.
