# A checkpoint kept the listing that made its try void

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/resume-keeps-spoilt-listing/README) tells how it showed.

**Cause.** Whether a try had listed the link in its working folder was asked only at its end.

**Fix.** [One judge](../decisions/one-judge-for-a-try.md) is asked before each checkpoint too.

**Test.** `tries::programs_give_what_they_do_by_hand_with_a_shutdown_at_each_checkpoint` in crates/runner/tests/tasks, which failed before.

**Cost.** None was seen. Such a try ends sooner.
