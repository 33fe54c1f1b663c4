# Without namespaces, a program that falls back when it lacks a semaphore gives no result

A tester that is a model found it on real nodes. [Its script](../../tests/bugs/served-semaphore-ends-fallback/README) tells how it showed, and is its test.

**Fixed** by [a stand-in for the folder](../decisions/a-stand-in-for-tmp.md). It came with [served semaphores](refused-semaphore-cuts-both-runs.md).

**Cause.** `Lock()` now works, so the program goes on to make other files in `/dev/shm`, which cost each run.
