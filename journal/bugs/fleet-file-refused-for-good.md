# fleet-file-refused-for-good

**Found by** a tester that is a model (programs), on real nodes at a728b13.

**How it showed.** A slip in `revoked.txt` at the moment when a signed file arrived kept the node on the old file after
the slip was mended.

**Cause.** `Succession::prepare` gave the same answer for a conflict in the file and for any error in reading the node's
other files.

**Fix.** Only a conflict drops a file. Other errors are tried again, every 10 s where it was 30. A file that was copied
by hand counts as seen only once it has been dealt with, which mends the same mistake there.

**Test.** `a_signed_file_is_taken_up_once_a_passing_fault_is_mended` in `crates/corvid/tests/planner/charters.rs`.

**Cost.** A lasting fault logs an error every 10 s.
