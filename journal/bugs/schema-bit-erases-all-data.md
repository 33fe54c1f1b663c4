# One bit in the schema erased every dataset

**Found by.** A tester that is a model (custody), on real nodes.

**How it showed.** With a bit flipped in `PRIMARY`, `fsck` said `0 records ... all verified`, and the node started
as new and erased all its bytes.

**Cause.** `id` was then no longer the row id and read as NULL, so `WHERE id >= ?` found nothing. SQLite's integrity
check takes any schema that parses.

**Fix.** The stored schema is compared with the one that the same statements make in memory. Rows are read by
`rowid` and by position, so that the repair keeps them all, plans included. The count of commits
(lost-log-frees-sound-items.md) is a second guard against any other way for rows to vanish.

**Options that lost, and where else I looked.** "No records, but files in `bytes/`" as the sign lost: it is also
what a kill during the first put leaves, and it misses a partial loss. Formats 1.1 and 1.2 have only the first
table, which the comparison allows.

**Test.** `so_does_a_flip_in_the_header_or_the_schema` and
`a_flip_in_a_columns_definition_or_the_header_loses_no_record` in `store/tests/store/lived.rs`.

**Cost.** The text of the tables' definitions is now part of the format.
