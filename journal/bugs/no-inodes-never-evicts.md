# A rover without inodes refused raw data, and kept its cache

A tester that is a model found it on real nodes. Another program took the free inodes. The rover refused 45 frames, and deleted none of 60 spare copies.

**Cause.** A write that found the file system full asked for deletions only if bytes were lacking.

**Fix.** If no inode is free either, the node deletes one pack, in the usual order, and logs that. Small packs share files, so each further try deletes twice as many, up to 127 for one write.
[That deleted pins in vain](refused-put-without-inodes-deletes-pins.md), and it now goes by whole files.

To report no free bytes for as long as inodes are lacking was not built. A lander would then delete released data with no put in hand.

**Test.** `spare_copies_give_up_their_inodes_for_new_data` in `corvid/tests/storage.rs`.

**A peer's pack.** At first only puts did this, so such a node saved nothing for others. A fetch that finds no inode now frees one too, from idle cache, and from released data unless it is itself only cache.
`spare_copies_give_up_their_inodes_for_a_peers_data_too` failed before.

**A quota.** What is free shows none. So the node also tries to make the files, without names, and takes `EDQUOT` for a lack of inodes. That costs two such files for each piece of a letter that is spooled.
The test kernel has no quota format. `a_spent_quota_counts_as_a_lack_of_inodes_and_no_other_refusal_does` has seccomp give the error, and no node has run under a real quota.
