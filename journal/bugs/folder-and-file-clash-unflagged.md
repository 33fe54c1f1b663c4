# folder-and-file-clash-unflagged

Closed by [the book of names](../decisions/book-of-names.md).

**It is open.** A tester that is a model found it on real nodes, at 19d43c4.

**How it shows.** A folder is put on one rover. Its own archive, as `get NAME | put NAME -` gives it, is put under the same name on a
rover that is cut off. One node would refuse the second put, but between nodes nothing is flagged. `get` gives a folder on one, and a tar file on the other.
Both have the same hash, and no byte is lost.

**Cause.** A put compares whole blobs, which say whether they are folders. The rolls by which nodes find clashes (`names/rolls.rs`), and what they keep of released names, hold only a
fingerprint of the hash.

**Why it was left.** No change was tried in code. Mixing the folder's mark into the fingerprint changes that of every stored folder, so each
would clash with its own entry in a roll that 0.3.0 wrote. A second field needs a new disk and wire format for rolls. And a clash is settled by
`get --hash`, which cannot tell these two apart, so a reader could not choose between them.

**Test.** `a_folder_and_its_own_archive_under_one_name_are_flagged` in crates/core/tests/nodes/known_issues.rs is expected to fail. Its control, with other bytes, is flagged.
