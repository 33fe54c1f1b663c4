# first-init-checks-no-roles

**Found by** a tester that is a model, by reading the fix for [upgrade-after-hand-edit-locks-init](upgrade-after-hand-edit-locks-init.md).

**How it showed.** In a folder of 0.3.0, the signed file was edited, and a copy of that was given to `init`. It signed roles that changed the first witnesses.

**Cause.** With no copy that verifies, `init` compares its source with the folder's file. It refused the edited file as a source only by its path.

**Fix.** It refuses by content: with no copy that verifies, the source may not be an edit of a signed file.

**Test.** `an_edited_signed_file_is_not_checked_against_its_own_copy` in crates/deploy/tests/init.rs failed before.

**Cost.** None beyond that of the earlier fix. If the same edit is made in the folder's file and in an unsigned one, nothing is left to compare with, as in 0.3.0.
