# A linked input counted toward the output limit

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/linked-input-counts-as-output/README) tells how it showed.

**Cause.** [A link to an input now succeeds](inputs-cannot-be-moved.md), and the check of the working folder counted the file at its full size.

**Fix.** There an inode of the inputs counts only by what it has gained. As the output, it counts in full.

**Test.** `names::an_input_that_is_linked_or_moved_is_no_scratch_file`, which failed before.

**Cost.** A scratch file that gets the inode of a removed input is spared that input's size, which the removal freed.

**Seen beside it.** In memory, the check skips its listing if the run has gained one inode, the output. A moved input that grows is then held only to the memory limit.
