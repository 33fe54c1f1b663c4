# A disk that was mounted after the start lost what the node then confirmed

A tester that is a model found it on real nodes. Nine puts and a plan were gone after a restart. A release after the mount also destroyed frames on the real disk.

**Cause.** The database stayed open in the hidden folder, while files of packs were made and freed by their paths.

**Fix.** Each commit and each freeing of room first checks that the path still leads to the folder that was locked. So does an idle node. If not, the store fails, and the node starts again on what is there now.

**Test.** `a_store_whose_place_another_has_taken_confirms_and_frees_nothing` failed before.

**Cost.** Two `stat` calls for each commit.

What the node confirmed *before* the mount stays in the hidden folder. An empty mount point is just what a node finds after a wipe, so to the fleet the mount is the restore of an old disk.
`known_issue_a_late_mount_hides_no_put` in crates/corvid/tests/mounts.rs is expected to fail.

**Tried and undone.** In f27bca62 a node noted its data disk's mount point in `keys/`, and a new process waited for that mount. A test of what this should leave open did not behave as predicted, and that was not traced.
The rule also kept a node with a dead disk from starting, which the manual allows.
