# content-range-put-stores-the-rest

**Found by** a tester that is a model, on real nodes. It shows at a728b13 too.

**How it showed.** `curl -C 6 -T frame`, which resumes an upload, bound the name to the tail alone.

**Cause.** The put looked at no header.

**Fix.** It refuses `Content-Range` and `Content-Encoding`.

**Not fixed.** The tester also saw, once each, that an HTTP/1.0 body with no length is stored as 0 bytes, and that a name which is not UTF-8 is
stored with U+FFFD.

**Test.** `a_put_of_a_part_or_an_encoding_of_the_bytes_is_refused` in `crates/corvid/tests/planner/callers.rs`.

**Cost.** A caller that stores compressed bytes must leave `Content-Encoding` out.
