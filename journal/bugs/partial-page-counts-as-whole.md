# A stand-in's partial page counted as whole

A developer that is a model read it, in [the copying of pages](../decisions/pages-are-copied-back.md).

**How it shows.** A third lander evicts its copy of a pack while only one of its two results is accepted. The pack is later released, and one scribe is retired.
The lander stands in, but never gets the other scribe's page, so the second result's fingerprint is on one disk only. A lander that never had the pack does get the page.

**Cause.** A node asks only for the pages of which it has nothing, and a page does not say whether it is whole.

**The same mistake elsewhere.** The stand-in also answered a wiped scribe's question with its part, which ended that search.

**Fix.** A node that writes a page as no scribe, and leaves out a result that is or may yet be accepted, notes that in a record. It asks for such a page as for a missing one, and answers no question with it.

**Test.** `it_asks_for_a_page_of_which_it_has_only_some_lines` was an expected failure. It now also restarts the stand-in.

**Cost.** One small record for each such page. Pages from before this fix have none, and still count as whole.
