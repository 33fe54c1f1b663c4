# edited-fleet-file-taken-for-cut

**Found by** a tester that is a model.

**How it showed.** An edited copy of a signed fleet file had no final newline. The node took it for a cut one, and ran on its earlier file.

**Cause.** Only a newline showed that the signature's line was whole.

**Fix.** A signature with all its 128 digits is whole too.

**Test.** `a_copy_that_is_cut_anywhere_is_not_taken_for_an_unsigned_file` in crates/deploy/tests/init.rs has the case, and failed before.

**Cost.** None.
