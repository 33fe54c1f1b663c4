# A put after a release that its node has not heard of

Found by a tester, a model that attacked custody. It confirms K15.

**How it showed.** A dataset had drained to two landers, and the rover still cached it. In a cut it was released on a lander, and then put again on the
rover. `put --wait` said `saved`, and at the next contact the rover deleted the last copy.

**Cause.** `admit_raw` took a put of known bytes for done unless a *known* release covered them. The put left no trace.

**Fix.** Any pack that a peer has heard of may have been released already. So a put is done only if its bytes lie in a pack that is open, or was closed since
the last step with a peer (`Packing::unheard`). Otherwise they are stored anew, with the first put's attributes. A retry in a cut, or after a crash that left the pack
open, still stores nothing. Until the new pack is saved the name reads `local` ([put-wait-saved-on-released-copy](put-wait-saved-on-released-copy.md)).

**Options that lost.** Recording the put, and moving the item only when a release turns up, saves the copy. But the rover could evict it on the stale
acknowledgments, and `--wait` could not end before news had come from every node. Skipping the copy while in contact fails too: the release may be a millisecond
old. Giving the old pack a new id needs no room, but a keeper may not abandon its token.

**Cost.** A repeated put of data that has travelled is stored and carried a second time. On a full node that may not delete the first copy it is refused, and
the first copy stays.

**Test.** `keeping::a_put_after_a_release_that_its_node_has_not_heard_of_is_kept` in `crates/sim`, which also retries three times and finds two packs.

[Renewals](../decisions/renewing-a-put.md) have since replaced this fix.
