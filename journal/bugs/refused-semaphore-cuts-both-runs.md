# Without namespaces, a program that ignores a refused semaphore has its short output accepted

**Found by** a tester that is a model, on real nodes. In [its script](../../tests/bugs/refused-semaphore-cuts-both-runs/README) a Python thread died for lack of a semaphore, and its process exited with 0 in both runs.

**Cause.** The warden assumed that no program could overlook that refusal.

**Fix.** Nothing is refused. The warden answers the C library's `open`, `link` and `unlink` of `/dev/shm/sem.*` with files in memory that only this try has. The check of exit statuses is gone.
Other files there are not served, since a program can also read, list or `stat` those. Writing one still costs the run.

A try that a signal could have disturbed is made again with no calls held up, which would bring the refusal back. So after a semaphore was seen, that try still holds the calls that look like a semaphore's.

**Tests.** `semaphores_work_alike_with_and_without_namespaces`, which failed before, and `a_run_gives_no_result_if_its_semaphores_cannot_be_served`.

**Cost.** Without namespaces, `unlink` is held up too. A run that uses semaphores there gives no result if it keeps over 512 names.
A try in which a signal [did interrupt such a call](first-held-call-fails-task.md) starts again.
