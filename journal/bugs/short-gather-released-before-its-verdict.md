# A short gather passed for whole if it was released before its verdict

**Found by** a model that read the code. A test of real nodes in one process then showed it.

**How it showed.** A gather ran without a frame that a short seal had left out. It was cancelled, released, retried and accepted. The frame turned up, and the gather was not flagged.

**Cause.** Only a run's manifest says which inputs it did without. A node kept that of a deleted result only if the result was already accepted.

**Fix.** A run that is released before it is judged also posts the positions that it lacked. A late name marks such a run as short, as it does one on the shelf.

**Test.** `a_short_gather_that_was_released_before_its_verdict_is_not_taken_for_whole` in crates/core/tests/nodes/seals.rs, with the verdict before and after the late name.

**Cost.** Up to 64 more posts for such a run, which stay in every ledger. If it has more gaps than that, neighbouring ones are joined, and a late name between them flags the gather though the run had it.
