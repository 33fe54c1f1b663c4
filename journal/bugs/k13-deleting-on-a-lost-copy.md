# Deleting on the word of a node that has lost its disk (K13)

It is a stated limit of promise 2, and **stays open**.

**Why.** A cut-off rover has the same knowledge whether or not a keeper has lost its disk since. To spare the copy in the one case it must spare it in the other, and so refuse new raw data in every long cut. The brief lets it delete
on two acknowledgments. One copy is then left, and none is lost unless a second node fails before the repair.

**What was checked.** `keeping::a_copy_that_was_deleted_on_the_word_of_a_wiped_node_is_made_good_at_its_next_contact` wipes a lander and has the rover evict. The second copy is back within five minutes of the landers' next
contact, with no operator. `keeping::known_issues::no_copy_is_deleted_on_the_word_of_a_node_that_has_lost_its_disk` shows the time in between.

The packs that had one copy for 29 hours in [overdue-keepers.md](../decisions/overdue-keepers.md) had [another cause](k13-a-last-copy-waited-for-a-lander.md), which is fixed.
