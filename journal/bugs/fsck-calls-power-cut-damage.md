# `fsck` took a plain power cut for damage

A tester that is a model found it on real nodes. `fsck` exited 1 and named `keys/sent.copy`, though nothing was lost.

**Cause.** Only the list itself is synced, so a power cut can leave the last slots of its copy empty.

**Fix.** `fsck` passes over empty slots at the end of the copy. The next start fills them.

**Test.** `a_slot_that_a_power_cut_left_unwritten_in_the_lists_copy_is_no_damage` failed before.
