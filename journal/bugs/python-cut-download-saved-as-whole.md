# Python's `put` stored half of a download

**Found by** a tester that is a model, on real nodes.

**How it showed.** `put(name, urlopen(url))` returned after the download had ended at 400,000 of 1,000,000 bytes, and
the name was bound to those.

**Cause.** `HTTPResponse.read(n)` gives no bytes at an early end, as at a true one, and only keeps the missing count.

**Fix.** `put` raises `IncompleteRead` if that count is not 0, before it ends the body, so the node stores nothing.

**Elsewhere.** The client reads its node's answers with `read()`, which raises by itself. A download with no announced
length, or inside a wrapper, does not show that it was cut.

**Test.** `test_a_download_that_ends_early_binds_nothing` in clients/python/test_faults.py failed before.

**Cost.** None.
