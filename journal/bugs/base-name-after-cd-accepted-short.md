# Output that was written to its base name after a change of folder was lost unseen

A tester that is a model found it on real nodes. [Its script](../../tests/bugs/base-name-after-cd-accepted-short/README) tells how it showed, and is its test.

**Cause.** The comparison of two tries took a stray file for scratch if both left it. Output that is lost by `basename` is lost alike in both.

**Fix.** The comparison is gone, and any such file fails the run.

**Cost.** So does [a real scratch file](scratch-with-outputs-name-fails-task.md).
