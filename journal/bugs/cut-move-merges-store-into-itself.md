# A kill during the move of a covered store made the node merge it into itself

**Found by.** A tester that is a model, on real nodes.

**How it showed.** The node was killed after it had linked its store into `spare-data/`, and started without the disk. The merge freed each pack in the spare store, which was the same file. All 12 frames were lost.

**Cause.** For a moment both folders are whole and share their files, and nothing recorded that.

**Fix.** `finish_move` deletes the old folder's store if it shares its database with the new one, before either is opened. The deletion first renames `FORMAT` and removes that name last, so half a store never passes for a damaged one.

**Test.** `a_move_that_is_cut_short_loses_nothing` in crates/corvid/tests/mounts/states.rs failed before.

**Cost.** Two more syncs in a move.
