# A kill late in the move of a covered store stopped every start

**Found by.** A tester that is a model, on real nodes.

**How it showed.** Each start exited with "data is not a Corvid store".

**Cause.** `work/` was removed after the store, and on its own passed for an operator's folder.

**Fix.** It is removed first. [The next start finishes a move](cut-move-merges-store-into-itself.md) that was cut short.

**Test.** tests/bugs/cut-move-leaves-no-store. It had waited for a kill that left `work/`, which none can now, and takes any that leaves a file.

**Cost.** None.
