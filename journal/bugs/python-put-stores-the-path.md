# Python's `put` stored the text of a path

**Found by.** A tester that is a model, on real nodes.

**How it showed.** `put("raw/frame", "/data/frame.png")` bound the name to that text, and `wait_saved` confirmed
it. A text stream was stored as Latin-1.

**Cause.** All that was not a `Path` went to `http.client`, which encodes text.

**Fix.** A `str` raises `TypeError`, as does a stream that gives anything but bytes.

**Options that lost, and where else I looked.** Taking a `str` as a path would guess, for a name that is bound
for good.

**Test.** `test_a_source_that_fails_or_is_text_binds_nothing` in `clients/python/test_faults.py`.

**Cost.** A program that put text must encode it.
