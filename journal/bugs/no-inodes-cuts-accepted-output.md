# no-inodes-cuts-accepted-output

Closed by [runs write to memory](../decisions/runs-write-to-memory.md).

**Found by** a tester that is a model, on real nodes.

**How it showed.** Others had used all but 40 inodes of a node's file system. A script wrote 100 scratch files, ignored the errors, and was accepted with 35 of its 100 lines.
With `set -e` the run fails, and that counts against the task.

**Cause.** `warden/room.rs` counts free bytes only.

**It is open, and has a fix left to try.** The disk could count as full when `f_files` is above 0 and `f_favail` is under a margin. An earlier build that was not kept had such a check.
On one host, no run of that build that outlasted the first check gave a result, and the cause was never found. File systems that make inodes on demand report these counts in
different ways, and a node that misreads them runs nothing. So the check needs a trial on such file systems first. Creating a file at each check needs no counts, but misses
a program that has removed its files by then, as this one had.

**Test.** `known_issues::a_file_system_that_is_out_of_inodes_cuts_the_output` in crates/runner/tests/tasks passes while the bug shows.
