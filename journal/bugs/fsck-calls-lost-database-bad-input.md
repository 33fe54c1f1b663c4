# `fsck` took a lost database for a wrong path

**Found by.** A tester that is a model (operator), on real nodes.

**How it showed.** With `records.db` empty or missing, `fsck` exited 2, though a start mends both.

**Cause.** `Inspection` and `open` each had their own list of checks. The first also never checked the index of
stowed names.

**Fix.** Both use `store/src/survey.rs`. A folder is no store only if it has no sound `FORMAT`, no database and no
`bytes/`.

**Options that lost, and where else I looked.** Mapping the two errors to exit 1 would have left the lists free to
differ again. They also differed on a repair that was cut short.

**Test.** Every case of the sweep in `store/tests/store/lived.rs` checks that the two agree on whether there is
damage. `an_index_of_stowed_names_that_is_wrong_is_named_without_a_start` covers the index.

**Cost.** `fsck` also reads the index.
