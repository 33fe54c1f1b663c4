# Witnesses accepted an old round while they lacked the file of the new

**Found by** a tester that is a model, on real nodes. It took a long cut and one correction. [Its report](../../tests/bugs/unread-remade-repeat-accepted-twice/README) has the details.

**Cause.** That of [an unread rival](unread-rival-accepted-too.md).

**Fix.** The same.

**Test.** The script, and the test named there.
