# A rover that had been off revived a dead node

A tester that is a model found this on real nodes. A lander restarted and died while a rover was off for 2.5 sols. When the rover woke, the fleet said that it had heard of the lander 20 minutes ago, and not 62 hours.

**Cause.** A node's latest start was taken to be the one with the youngest news. Ages stand still on a disk, and the peers had dropped the clock of the earlier start, so nobody could correct it.

**Fix.** Each start has a generation, and the highest is the latest. A start raises its own above that of any other start of its node that it hears of, from its disk or a peer.
Its first guess is the minute of mission time, so a wiped node seldom needs that round trip. No wall clock has to be right.

I first tried on paper to tell a stale sender by how far its other clocks lag. Each version failed for letters, for old backups or for two sleepers that meet.

**The same mistake elsewhere.** A corrected age was not passed on within a session, so a second sleeper behind the first kept its wrong one. A clock is now also told again when its bound has jumped by an hour.

**Tests.** `an_old_clock_on_a_rover_that_was_off_is_no_news_of_a_dead_node` and `a_rover_that_was_off_learns_the_true_age_of_its_news_through_another`. Without the fix they gave 1 hour for 63 and 61.

**Cost.** A beacon is about 5 bytes longer before compression. Old ones decode with no generation.

**If the sleeper alone had heard of the last start,** no other node could correct that age, so it left out the sleep. A start now reckons how long it was off: the lesser of what its wall clock says, and the most by which
any clock on its disk proves to lag. A wrong wall clock alone ages nothing, and nor does a clock that lagged in the post. The estimate travels beside the bound, so no lease rests on it, and any later reading ends it.
Until it has heard a peer's clocks, such a start tells only its own in a session, or peers would take the dead node to be back for a moment.

`news_that_only_a_sleeper_has_ages_while_it_is_off` was an expected failure, and `a_wall_clock_that_jumps_over_a_restart_ages_no_news` guards the other side. A beacon with an estimate is up to 6 bytes longer.

**Not covered.** Starts from before this format are still ranked by age among themselves.

**If its wall clock also stood still,** the second witness is the least lag among the clocks of its first news, if those are two or more. Taking the greater of the two estimates was proposed, but a wall clock that jumps would then age all news.
`so_it_does_if_the_sleepers_wall_clock_stood_still` was the expected failure.

**If its first peer slept as long,** the first news lags by nothing. To weigh all later messages would let one slow letter age all news. But one clock cannot have lagged on the disk: that of the start which wrote it.
Whatever a peer's bound on that clock has gained is time that has passed, so it now proves the stop at any moment, with no wall clock. `and_if_its_first_peer_slept_as_long` was the expected failure.
The cost is that a start keeps its disk's clocks, at 32 bytes each.

**What no rule can tell.** Suppose that no waking node has heard of the sleepers' last starts. In one history they meet the dead node's last start, and then sleep for 60 hours.
In another all three sleep first, with stopped wall clocks, then meet, and the two restart at once. Every disk and message is the same, and the news is 61 hours old in one and an hour in the other.
A node takes it for old if all of its first news lags, and otherwise for young. Taking it always for old would start a repair after each slow letter.
`and_if_no_waking_node_has_heard_of_their_last_starts` is the first history, and is expected to fail.
