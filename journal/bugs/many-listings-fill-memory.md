# Many listings at once filled the memory

**Found by** a tester that is a model, with [a script](../../tests/bugs/many-listings-fill-memory/README).

**How it showed.** 200 clients asked for a page of 10,000 datasets at once, and the node aborted at 1.5 GB.

**Cause.** Pages were built side by side, 500 rows at a time, so none ended until all were nearly whole. No lane or budget counted them.

**Fix.** Four long listings of datasets or tasks are made at a time, from the search to the encoding. Their bytes count against the budget for answers until they are sent. `Api::rows` takes a turn of its own for every other caller.

**Test.** `few_long_listings_are_made_at_once_and_count_until_they_are_sent`, in crates/daemon/src/api/ask.rs, and the script.

**Cost.** A listing that may have over 500 rows waits behind others, even if it turns out short.

**An option that lost.** A turn in `Api::rows` alone, as the design had it. Each caller that waited would hold its 10,000 names, which is 1.6 GB for 2,048 connections.
