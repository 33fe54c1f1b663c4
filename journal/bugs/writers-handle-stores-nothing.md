# Passing the handle that wrote a file stored nothing

**Found by** a tester that is a model, with [a script](../../tests/bugs/writers-handle-stores-nothing/README).

**How it showed.** A script did as the changelog advised, and passed the handle. The name was bound to 0 of 1,100 bytes for good.

**Cause.** A file is read from its position, and such a handle stands at the end.

**Fix.** A file that stands past its start and gives no byte is refused, in memory too. `put NAME -` had the same mistake for a redirected file, and refuses alike.

**Test.** `test_a_handle_that_stands_at_its_end_is_not_put`, and `the_handle_that_has_just_written_a_file_binds_no_empty_name`.

**Cost.** The empty rest of a file must be put as empty bytes.

**What lost.** Going back to the start unasked would store a header that the caller meant to skip. So a handle in the middle of its file is still read from there.
