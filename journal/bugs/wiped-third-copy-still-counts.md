# A lost third copy still counted

A tester that is a model found it on real nodes of 0.7.0, with [a script](../../tests/bugs/wiped-third-copy-still-counts/README). With one link down, the holder was wiped, or its copy rotted. It was not made again, and `status` said that all data had a third copy.

**Cause.** A keeper passed on that somebody had the pack, without saying who. The far keeper never dropped the holder's last word, and the near one took that over the holder's own.

**Fix.** A copy counts only by [the holder's word](../decisions/a-holders-own-word.md), which a later start or loss voids.

**Test.** `a_lost_third_copy_is_made_again_though_one_keeper_no_longer_meets_its_holder` and `keepers_hear_through_a_rover_that_a_third_copy_is_lost` in crates/sim/tests/sim/third_copies/words.rs. Both failed before.

**Cost.** After a holder restarts, its copies count as lacking until it meets or writes to a keeper.
