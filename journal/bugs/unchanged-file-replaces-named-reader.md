# A revision replaced an unchanged task that names a version, if another task read that input by its plain name

A model found it, and [its script](../../tests/bugs/unchanged-file-replaces-named-reader/README) showed it on real nodes.

**Cause.** `is_kept` compares the inputs as written, which the plan did not always record. That came with [a fix](revision-ignores-added-or-removed-tag.md).

**Fix.** [The revision records them](corrected-file-loses-named-version.md). One that 0.5.0 stored does not, so an accepted result that cannot be made again is also kept
if the file only names the version that it read.

**Test.** `an_unchanged_task_that_names_a_version_is_kept_beside_a_reader_of_the_plain_name`.

**Cost.** None beyond that key.
