# A revision replaces an unchanged task that names a version, if another task reads that input by its plain name

**Open.** A model found it, and [its script](../../tests/bugs/unchanged-file-replaces-named-reader/README) shows it on real nodes. No fix has been tried.

**Cause,** by reading. `is_kept` in plan/revisions/drafting.rs compares the inputs as written, which it cannot always tell. That came with [a fix](revision-ignores-added-or-removed-tag.md), which stays because its bug was a wrong answer.
