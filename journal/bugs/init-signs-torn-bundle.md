# `init` could sign a torn bundle

A tester that is a model read it. A folder that changed during `init` gave a bundle with files of different moments.

**Cause.** `init` read the folder once, where `put` reads twice.

**Fix.** It reads twice, and refuses if the bytes or the files' times differ.

**Test.** `a_folder_that_is_being_written_is_never_taken_torn` in crates/daemon/src/bundles/cutting.rs failed without the fix.

**Cost.** One more read and hash of each bundle.
