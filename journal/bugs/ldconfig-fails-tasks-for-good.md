# ldconfig-fails-tasks-for-good

**Found by** a tester that is a model, on real nodes. It shows at a728b13 too.

**How it showed.** After `ldconfig`, a program with a library in `/usr/local/lib` could not load it, and its tasks failed for good.

**Cause.** A Landlock rule binds to an inode, and `ldconfig` replaces its cache by a rename. The warden kept its ruleset until the inode of
the program or of one of the kind's own paths changed.

**Fix.** Each run of a command gets a new ruleset, and the list of inodes is gone.

**Options that lost, and where else I looked.** Comparing the inodes of all paths costs nearly as much as building the rules. `/etc/passwd` and
the entries of a readable folder that holds the node's keys had the same fault. A run that is under way when the file is replaced cannot read
the new one, since Landlock's rules cannot be widened; if it fails, its task is tried again.

**Test.** `a_replaced_file_of_a_readable_folder_stays_readable` in `crates/runner/tests/tasks/sandbox.rs`.

**Cost.** About 50 rules are built for each run of a command. The synthetic program still shares one ruleset.
