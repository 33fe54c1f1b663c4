# The small files of a large input lay in memory, uncounted

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/small-files-of-input-escape-memory/README) tells how it showed.

**Cause.** Each file got a name in memory, and a mount or a copy. That is up to 5 kB for each, for every slot.

**Fix.** Large inputs of [too many files](crowded-input-cannot-be-renamed.md) stay on the disk as a whole, behind the overlay that [sorts a bundle](bundle-inodes-are-too-wide.md). What a task writes there goes to the disk, so it [starts again there](full-disk-cuts-write-to-input.md).

**Options that lost.** To count the copies would fail tasks that ran before. The plain folder lists in another order on each node.

**Test.** `tries::many_small_inputs_lie_on_the_disk_and_list_sorted` in crates/runner/tests/tasks, which failed before.

**Cost.** A program that writes beside so many inputs is unsure. Each name still takes a directory entry in memory.
