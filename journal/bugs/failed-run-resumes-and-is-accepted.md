# A failed try was resumed from its own checkpoint, and accepted

A tester that is a model found it on real nodes. [Its script](../../tests/bugs/failed-run-resumes-and-is-accepted/README) tells how it showed, and is its test.

**Cause.** [The further try after a failure](first-held-call-fails-task.md) kept the failed try's checkpoint, and so began past the error.

**Fix.** A kind with checkpoints gets no such try.

**Cost.** A signal at its first held call fails that run.
