# After a revision adds a tag to a task's input, `get --latest` serves that task's outdated redo

**Open.** A model found it, and [its script](../../tests/bugs/retagged-original-changes-its-redo/README) shows it on real nodes. No fix has been tried.

**Cause,** by reading. `origins` in plan/revisions/reading.rs goes by the original's live version, and not by the one that was redone. It came with the fixes of named versions.
