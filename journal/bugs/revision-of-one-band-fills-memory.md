# A revision that dropped every second task killed a node

**Found by** a tester that is a model, with [a script](../../tests/bugs/revision-of-one-band-fills-memory/README).

**Cause.** A revision cancels what it replaces, but [the limit on runs](cancel-of-one-band-fills-memory.md) guarded only orders.

**Fix.** Both ask `check_runs`. So does a revision's preview.

**Test.** Only the script, since the limit is a million runs.

**Cost.** Such a revision is refused. Its draft is made first, and takes memory for a moment.
