# A sparse copy left the reserve holding no room

A tester that is a model found it on real nodes. After a restore with `cp --sparse=always`, the node could not start on a full disk.

**Cause.** The reserve's length was taken for the room that it held, and the copy had made it one hole.

**Fix.** A reserve with fewer blocks than its length is emptied, and taken again.

**Test.** `a_reserve_that_a_copy_made_a_hole_of_is_taken_again` failed before.
