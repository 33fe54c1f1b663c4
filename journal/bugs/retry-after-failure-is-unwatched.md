# The try after a failure was not watched, so a refused write went unseen

A tester that is a model found it on real nodes. [Its script](../../tests/bugs/retry-after-failure-is-unwatched/README) tells how it showed, and is its test.

**Cause.** [The further try after a failure](first-held-call-fails-task.md) took a survey that was cut short for a whole one.

**Fix.** It holds up the same calls as the failed try.

**Cost.** A signal can hit it too, so there are up to three such tries.
