# A store of 0.3.0 does not start the first time without a free inode

**Open.** A developer that is a model read it, in [starting without a free inode](starting-without-inodes.md).

**How it shows.** Opening the store fails as on a full disk.

**Cause.** Such a store has no spare inodes to give up, and SQLite must create its log and index.

**Not tried.** SQLite could be opened with no files beside the database, but then without its protection against a power cut.
That would not be enough: the upgrade also makes the count of commits, the book with its log and index, and the list of sent packs. The store has only the reserve's one inode to give.

**Test.** `so_does_one_that_an_early_release_left` in crates/store/tests/store/full_disk.rs is expected to fail. It takes those files from a new store, and does not use one that 0.3.0 wrote.
