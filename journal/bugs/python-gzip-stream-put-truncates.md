# python-gzip-stream-put-truncates

**Found by** a tester that is a model, on real nodes, in a trial of the fix for [python-repeated-put-truncates](python-repeated-put-truncates.md).

**How it showed.** `put(name, gzip.open(PIPE))` stored the data and then raised. After a node was killed in mid-put, the repeat bound the name to the last 17.4 of 20 MB.

**Cause.** The client believed `seekable()`, which `GzipFile` always answers with yes. The seek back then raised, and the spent stream stayed open.

**Fix.** A stream whose seek fails is one that cannot seek: it is closed if it was read in vain. In the same function `put(name, None)` stored an empty dataset, and now raises `TypeError`.

**Test.** `test_a_stream_that_only_claims_to_seek_is_spent_too` in clients/python/test_faults.py.

**Cost.** None.
