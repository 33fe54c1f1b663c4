# A put over HTTP/1.0 stored no bytes, and a name that is not UTF-8 became another

**Found by** a tester that is a model, on real nodes.

**How it showed.** A put with no `Content-Length` was confirmed, and bound its name to no bytes. A put of `caf%E9` was
stored with U+FFFD, and then served for `caf%E8`.

**Cause.** The server takes a request with no length for one with no body, and the query's parser replaces bad bytes.

**Fix.** Every call that takes a body refuses HTTP/1.0 with no length, and every query must be UTF-8. Over HTTP/1.1 no
length and no chunks does mean an empty body, so that stays.

**Elsewhere.** JSON bodies and the headers of a batch already refuse such bytes.

**Tests.** `a_body_over_http_1_0_needs_its_length` and `a_name_that_is_not_utf_8_stands_for_no_other` in
crates/corvid/tests/planner/http.rs failed before.

**Cost.** Such requests get 400. A name that was stored with U+FFFD is read by that spelling.
