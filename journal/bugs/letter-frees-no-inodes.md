# A pack that came by letter freed no inodes

A developer that is a model read it, as a rest of [no-inodes-never-evicts](no-inodes-never-evicts.md). On real nodes, a rover with twelve spare copies and no free inode never stored a lander's pack.

**Cause.** Each piece is a file in the spool, and only puts and fetches asked the node to free one.

**Fix.** So does each piece, for the two inodes that it may need.

**Test.** `so_they_do_for_data_that_comes_by_letter` in crates/corvid/tests/storage.rs failed before.

**Cost.** Two `statvfs` calls for each piece. A courier that cannot write to an inbox on the same file system still frees nothing, since the node sees no sign of it.
