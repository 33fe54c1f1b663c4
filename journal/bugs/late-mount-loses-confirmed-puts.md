# A disk that was mounted after the start lost what the node then confirmed

A tester that is a model found it on real nodes. Nine puts and a plan were gone after a restart. A release after the mount also destroyed frames on the real disk.

**Cause.** The database stayed open in the hidden folder, while files of packs were made and freed by their paths.

**Fix.** Each commit and each freeing of room first checks that the path still leads to the folder that was locked. So does an idle node. If not, the store fails, and the node starts again on what is there now.

**Test.** `a_store_whose_place_another_has_taken_confirms_and_frees_nothing` failed before.

**Cost.** Two `stat` calls for each commit.

## Puts before the mount

Those stayed in the hidden folder, since an empty mount point is just what a node finds after a wipe.

**Fix.** A node whose data and keys lie on different mounts notes the mount point in `keys/mount`. A new process waits until any disk is mounted there.
It ignores the note if the data folder is elsewhere now, or has a store that was used or put there after the note. A bind mount within one file system now counts as a mount.

**Test.** `a_late_mount_hides_no_put` in crates/corvid/tests/mounts.rs replaces the expected failure.

**Cost.** A node whose data disk has died no longer goes on without it after a restart, until the operator deletes the note.

**Still open.** A disk that the node has never run on hides what came before its first mount. Until then the node sees just what one sees that will never get a disk.
`known_issue_a_first_mount_hides_no_put` is expected to fail.
