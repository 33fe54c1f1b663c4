# A cut archive was taken, and a whole one was not found in place

**Found by.** A tester that is a model, on real nodes.

**How it showed.** An archive that ended between two files was bound for good with 13 of 30. A second `get` of
an archive from GNU tar exited 1. Python and Rust gave some folders two hashes.

**Cause.** `tar` takes the end of the bytes for the end of the archive. `get` compared archives, and not files.
Python cut long names in another way than the `tar` crate does.

**Fix.** `check` asks for the end marker and only zeros after it, and refuses a file whose name ends in `/` or
`/.`. If the hashes differ, `get` unpacks the archive beside the folder and compares the two folders. Python
writes what the crate does: the valid UTF-8 start without a last `/.`, over the leading folders that the crate's
first attempt left in the header.

**Options that lost, and where else I looked.** Changing Rust's side would change the hashes of stored results.
Two archives in a row also passed, and lost the second's files.

**Test.** `tree/tests/whole.rs` cuts an archive at every byte. Also
`scripts::a_folder_from_another_tar_is_found_in_place`, and the long names in `test_faults.py`.

**Cost.** A folder that differs is unpacked once before it is refused. Python gives those rare folders the
command's hash, and not its old one.
