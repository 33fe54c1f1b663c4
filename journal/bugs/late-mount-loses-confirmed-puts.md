# A disk that was mounted after the start lost what the node then confirmed

A tester that is a model found it on real nodes. Nine puts and a plan were gone after a restart. A release after the mount also destroyed frames on the real disk.

**Cause.** The database stayed open in the hidden folder, while files of packs were made and freed by their paths.

**Fix.** Each commit and each freeing of room first checks that the path still leads to the folder that was locked. So does an idle node. If not, the store fails, and the node starts again on what is there now.

**Test.** `a_store_whose_place_another_has_taken_confirms_and_frees_nothing` failed before.

**Cost.** Two `stat` calls for each commit.

What the node confirmed *before* the mount stayed in the hidden folder, until it got [a spare store](../decisions/a-spare-store.md).
