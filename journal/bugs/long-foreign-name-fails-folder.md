# A long name that did not start in UTF-8 could not be packed

**Found by.** A tester that is a model, on real nodes.

**How it showed.** A folder output with a path of 107 bytes that began with a Latin-1 letter failed its task on
three nodes.

**Cause.** For a long name, `tar` writes an entry with the whole name, and repeats its valid UTF-8 start in the
header. It refuses an empty start.

**Fix.** In just that case `corvid_tree` writes the long-name entry itself, and names the header `_`. Python's
`tree.pack` does the same.

**Options that lost, and where else I looked.** A fixed short name for all long names would be simpler, but
would change the hashes of stored folders.

**Test.** `a_long_name_that_does_not_start_in_utf_8_comes_back` in `tree/tests/whole.rs`.

**Cost.** None. No folder that could be packed changes its hash.
