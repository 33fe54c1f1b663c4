# Asking for a semaphore cost the result

**How it showed.** A tester that is a model found it on real nodes, with [a
script](../../tests/bugs/harmless-shm-probe-gives-no-result/README). Without namespaces, a program that only asks whether it can have a
semaphore never gave a result.

**Cause.** An earlier fix gave up a run at any try to write to `/dev/shm`.

**A first fix** spared a run if the process that asked had exited with 0. That accepted short outputs.

**Fix.** The warden [serves the semaphore](refused-semaphore-cuts-both-runs.md). That page has the test and the cost.
