# A merge left out a rotten put without a word

**Found by.** A tester that is a model, on real nodes.

**How it showed.** One of three frames rotted in the spare store. After the merge it was gone, and neither the log nor the metrics told.

**Cause.** The merge skipped an item whose bytes were wrong, and dropped what the spare store's opening had found.

**Fix.** Both count as damage of that start, which the log names and `corvid_damage_found` counts.

**Test.** tests/bugs/merge-drops-rotten-put-unlogged.

**Cost.** None.
