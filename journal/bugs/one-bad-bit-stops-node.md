# One bad bit stopped a node for good

**Found by.** A tester that is a model (custody), on real nodes.

**How it showed.** A flip in a column's name, in byte 18 of `records.db`, or in the owner's name in `FORMAT` each
kept a node from working until an operator guessed what to delete.

**Cause.** Nothing checked the schema or the header, and `FORMAT` had no checksum, so a damaged name looked like the
store of another node.

**Fix.** The schema is checked as in schema-bit-erases-all-data.md. The first 24 bytes of the database are the same
in every store, so they are compared and put right, and the rows behind them survive. A database that will not open
is read with `writable_schema`. `FORMAT` has a third line with a checksum. Its first line is as it was, so earlier
releases refuse the store by its version.

**Options that lost, and where else I looked.** Taking `SQLITE_READONLY` for damage would rebuild a database whose
permissions were merely wrong. A `FORMAT` of 1.1 to 1.4 has no checksum, so a flip in its name before the first
start of this release still reads as another owner.

**Test.** `so_does_a_flip_in_the_header_or_the_schema` and `every_flip_in_the_format_file_is_damage` in
`store/tests/store/lived.rs`.

**Cost.** `FORMAT` changes, in format 1.5. One that is edited by hand counts as damaged, and is written again.
