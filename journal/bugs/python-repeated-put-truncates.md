# Python's repeated put stored the rest of a file

**Found by.** A tester that is a model, on real nodes.

**How it showed.** After the node died in a put of an open file, the repeat confirmed 179 of 200 MB. Nearby, a
`ConnectionResetError` from the source hung the call, and `put(name, "frame.img")` stored those nine letters.

**Cause.** `http.client` read the file from its position and left it wherever the failure came. `_send` took
every reset for the node's.

**Fix.** `corvid/upload.py` reads the body itself. It puts a file back at its position however the call ends,
closes a stream that was read in vain, and knows whether an error is the source's. Nothing is read before the
connection is made. A `str` raises `TypeError`.

**Options that lost, and where else I looked.** Restoring the position only on failure leaves a repeat of
`wait_saved(put(...))` with no bytes. Taking a `str` as a path would guess. A read that returns `None`, as a
non-blocking file's does, was taken for the end, and now raises.

**Test.** The first three tests of puts in `clients/python/test_faults.py`.

**Cost.** A put no longer leaves a file at its end.
