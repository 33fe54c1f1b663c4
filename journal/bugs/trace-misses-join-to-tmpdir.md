# The traced try missed a join to `$TMPDIR`

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/trace-misses-join-to-tmpdir/README) tells how it showed.

**Cause.** [That try](scratch-proc-hides-join.md) took no path that begins with the anchor for a joined one, but `$TMPDIR` and `$HOME` begin so.

**Fix.** It looks for the link in what follows the anchor.

**Test.** `habits::a_traced_try_sees_a_join_to_tmpdir`, which failed before.
