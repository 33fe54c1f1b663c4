# After a revision added a tag to a task's input, `get --latest` served that task's outdated redo

A model found it, and [its script](../../tests/bugs/retagged-original-changes-its-redo/README) showed it on real nodes.

**Cause.** `origins` asked the original's live version which tags a planner wrote, and not the one that was redone. It came with the fixes of named versions.

**Fix.** [The redo records its own tags](namesake-loses-named-version.md), so the original is not asked.

**Test.** `a_redo_reads_as_it_did_though_its_original_gains_or_loses_a_tag`.

**Cost.** None beyond that key.
