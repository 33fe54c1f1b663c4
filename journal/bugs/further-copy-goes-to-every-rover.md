# A further copy went to every rover in turn

**How it showed.** A change that shifted the simulator's timing made an old test send 7.0 GB where 3.2 were due. With other seeds, the code before that change sent up to 3.7.

**Cause.** Each node reviews who is overdue every ten minutes. A lander that found its fellow keeper overdue one review before the rovers did sent a pack to one of them. That rover saw no
reason to take the keeper's place, so the lander tried the next.

**Fix.** For two reviews after a keeper has become overdue, no other rover gets a pack that a peer in reach has already (`wants_further_copy`). After that, all are tried as before.

**Test.** `overdue::further_copies_do_not_go_to_every_rover_that_has_yet_to_miss_the_keeper` failed without it, with 52 copies of 40 packs on one seed.

**Open.** On one seed of nine, 7 of 40 packs still went twice, and the old test's exact count fails on three seeds of twelve, against five before. That was not traced.
A rover that has no room to keep the pack can now delay its further copy by twenty minutes.
