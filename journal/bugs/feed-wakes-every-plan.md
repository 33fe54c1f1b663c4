# One read of the feed killed a node

**Found by** a tester that is a model, with [a script](../../tests/bugs/feed-wakes-every-plan/README).

**Cause.** The feed held the definition of every plan in a page at once. Sixteen finished sols of rows could be there because of [the same change](release-of-finished-sols-fills-memory.md).

**Fix.** That change is undone, so the script ends at a refusal. Older plans can still be many, so the feed also names its entries in turns, as listings do. A page stays whole.

**An option that lost.** Ending the page where a turn ends. Three open sols whose results alternate would give pages of a few entries.

**Cost.** One more call to the node's thread for each page.
