# A put that the disk had no room for was neither served nor sent

**Found by.** A tester that is a model, on real nodes.

**How it showed.** A lander confirmed 12 MB on its spare store. Its disk came back too full for that, and the put stayed hidden, though a linked lander had room. Only the log told.

**Cause.** The node ran on its disk alone, and waited for room that nothing made.

**Fix.** The merge takes the node's own packs first. If some are left, the node runs on each store in turn, until that has nothing unsaved, or for a day. Every node reports what is left.

**A wrong guess.** I kept the rule that any growth of free room calls for another merge. Each start begins with a little less room than it soon has, so the node merged in vain every hour, and the spare store never got its turn. Now a left pack must fit.

**Test.** `a_put_that_the_disk_has_no_room_for_is_sent_from_the_spare_store` in crates/corvid/tests/mounts/states.rs failed before.

**Cost.** To the fleet, each turn on the spare store is like a late mount. A new process takes one turn there even if all is saved. Meanwhile the name can take other bytes, which is flagged later.
