# A folder in a large input of over 4,096 files could not be renamed

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/crowded-input-cannot-be-renamed/README) tells how it showed.

**Fixed.** The first fix, below, held up to 15 files for each megabyte of the memory limit. Beyond that, the task now [starts again on plain files](inputs-cannot-be-moved.md).

**Cause.** Such inputs lie [behind an overlay](small-files-of-input-escape-memory.md). In a user namespace that has no `redirect_dir`, so it refuses to rename a lower folder, with `EXDEV`.

**Fix.** The files have names in memory, as in 0.7.0, while a page for each takes at most a sixteenth of the task's memory limit.

**Options that lost.** The refusal leaves no trace, so another try could follow only a program that fails. The plain folder lists in another order on each node. With no overlay at all, two tasks took 736 MB of a node that had 300.

**Test.** `tries::a_folder_of_many_inputs_can_be_renamed`, which failed before each fix. `many_small_inputs_lie_on_the_disk_and_list_sorted` now states a memory limit, so that it still meets the overlay.

**Cost.** That sixteenth, with the kernel's entries for the names, counts toward no limit.
