# The count of lost packs never falls

A developer that is a model read it, in [listing what is lost](../decisions/listing-what-is-lost.md).

**How it shows.** A rover is retired with the only copy of a result. The task runs again and is accepted, so nothing is missing. One pack still counts as lost.

**Cause.** The count comes from copy tokens, which do not say what a pack held.

**Fix.** The pack's id does say: a start numbers its results under a twin of its own id. An id is known for such a twin by the start's clock, or by any pack of it that has reached a destination.
Such a pack that was never saved counts only while a task still lacks a result that went with its node.

**Test.** `a_pack_no_longer_counts_as_lost_once_its_results_are_made_again` in crates/core/tests/nodes/names/lost.rs failed before.

**Cost.** A second pass over the tokens, if an unsaved pack is lost. Lost logs of failed runs are not counted. Nor are results that were just moved out of a rotten pack, whose other keeper still has them.

**Raw data that is put again.** A pack stops counting once some node's search for its names has found them all. A node that has the pack's page checks its names, 64 packs a turn, and then posts one as found.
Posting all as sought would put millions of names on every node after the loss of two landers. `nor_does_one_whose_raw_data_is_put_again` and the test after it failed before.

**What stays.** If no survivor knows a pack's names, none can tell that they were put again, so it counts for good. So does a pack of accepted results. A second reader finds both right: the first is as far as anybody knows, and a revision or redo makes other names, while those that were lost stay lost.
