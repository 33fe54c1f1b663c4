# `ln`, `mv`, `rm` and `sed -i` of an input failed

**Found by** a tester that is a model. It was listed as a loud failure, but `sed -i 1d $1; cat $1` without `set -e` had the unedited bytes accepted.

**Cause.** Inputs had a mount of their own, and a large one was a mount itself. The kernel refuses links and renames across mounts, and the removal of a mount point.

**Fix.** Small inputs share the run's mount when that is in memory. For any others, the warden holds up `link`, `rename` and `unlink`. If the mounts would hinder one (`warden/moves.rs`), the task starts again with all its files plainly on the disk, as without namespaces.

| Option | Verdict |
| --- | --- |
| Plain files for all large inputs | Argued. Every such run would be unsure, and folders would list in another order on each node. |
| One overlay for the whole run | Argued. It refuses to rename a folder, and copies a database that is opened for writing. |
| Start again only after a failure | Argued. The script above does not fail. |
| Go to the disk whenever a signal interrupts a held call | Argued. The order of a listing would depend on timing. Such a try serves as a survey instead. |

**Tests.** `habits::small_inputs_can_be_linked_moved_and_edited` and its large twin in crates/runner/tests/tasks, which failed before. `reuse::small_inputs_are_made_once_and_listed_in_order` now counts the links and standard output too, since they share the inputs' numbers.

**Cost.** Such a task starts twice, is unsure, and lists folders in the disk's order. That includes `mv`, which would have copied. Any other with large inputs, or on the disk, waits for the warden at each of those calls, and runs twice if a signal interrupts one.

**What is left.** Without a listener, and for a 32-bit step, the call still fails.
