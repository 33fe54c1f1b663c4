# A restored backup counted a hollow pack as a copy

A tester that is a model found this on real nodes. `tar` copied a running lander's bytes while a frame was arriving, and its records afterwards. The restored lander counted as a keeper of a frame that it had only in part.

**Cause.** A start checked only the lengths of files, and a small pack's place in a shared file is set aside ahead of its bytes.

**Fix.** The file `commits` holds its own time of birth, or its inode where there is none. If that differs, the store is a copy, and the start reads every whole pack. Flawed ones are treated as rotten.
If there are any, the store stays a copy until its next commit that moves bytes, so a start that ends early does not lose the finding.

**Test.** `a_copy_of_a_running_store_is_read_before_its_packs_count`.

**A changed check.** `lived.rs` requires that a start finds damage exactly when an inspection does. Its stores are copies, so a start now also finds flipped bytes of packs. The inspection there now reads the packs too, as `fsck` does.

**Cost.** The first start after a restore or a move to another disk reads the whole store before the node answers, and begins again if it is killed.

**A backup of 0.5.0** has no time of birth in it. It counts as a copy if `commits` has changed since its last write, as after `tar`, `rsync -a` or `cp -a`. `so_is_a_copy_from_before_stores_noted_their_birth` failed before.
A `chown` just before the upgrade thus costs one read of the whole store.

**A restore over the old files** keeps their times of birth, and was first left open because `chmod` leaves [the same traces](chmod-makes-seal-wait.md) on `commits`. It does not on the packs' files: a hollow one was copied before
its last write, so it cannot have that write's time. A clean stop now notes a digest of those times. A start reads every pack if anything else has changed the store's files since, unless that digest still holds.
`commits` also notes when it was written, which shows a restore that keeps no times.

`so_is_one_that_is_written_over_the_old_files` was an expected failure. `that_holds_whether_the_restore_keeps_times_or_skips_equal_files` tries three kinds of `cp`, and `a_change_of_modes_after_a_clean_stop_has_no_pack_read` the `chmod`.

It costs one listing of the packs' files at a stop, and a read of the whole store after a `chmod -R` that follows a kill. A backup of 0.5.0 that is restored without its times has nothing to tell it by, and is left to the scrub.
