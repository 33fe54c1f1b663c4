# Changing doubts hold up every read

**Found by** a tester that is a model, with [a script](../../tests/bugs/doubts-hold-up-every-read/README), which is expected to fail.

**How it showed.** A distrusted rover kept finishing tasks, and 2,000,000 unrun ones stood on a result of its. Each `get` of unrelated data took 5 seconds. With 200,000 it took 0.2.

**Cause.** [The mark on what is built on a doubted result](../decisions/doubts.md) is traced afresh at each change of the doubts, through unrun tasks too, and every question waits for that.

**Not fixed.** No fix was tried. The trace could stop at tasks that have no result. The mark stays, since a wrong result without one is worse than a slow read.
