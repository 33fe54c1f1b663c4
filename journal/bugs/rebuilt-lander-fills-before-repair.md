# A rebuilt lander gave its room away before its repair

A tester that is a model found this on real nodes. A lander lost its whole disk, met rovers first, and filled. Of 50 saved datasets, 45 or more stayed on one disk.

**Cause.** It held room only if `keys/sent` or a peer's tokens showed earlier use. A dead disk takes that file along.

**Fix.** A lander that starts empty also holds room once it hears of any start that began over five minutes before its own.

**Wrong guesses.** I first asked for two hours, and the script's fleet is younger than that. I also applied the rule to archives, which then take nothing at all, and a test of letters failed.

**Test.** `a_lander_with_no_sign_of_earlier_use_holds_room_in_a_fleet_that_is_older`. Without the fix 7 of 35 datasets were repaired.

**The wait was too short.** It ended after two hours, or with a restart, though cuts last 30. It now lasts for the fleet's `silence`, counted over restarts in a record. It ends sooner when the lander meets another,
or when all others are silent or retired. After two hours it also ends once rovers have told the lander of its losses, or, in a fleet of up to 128, have brought recent news of another lander.
My first rule ignored what rovers told of losses, and `a_wiped_lander_holds_room_for_what_it_lost_and_gives_the_rest_to_new_data` failed.
The test is `it_holds_that_room_through_the_longest_cut_and_over_restarts`, whose first case was the expected failure.

**Cost.** A new or wiped lander that hears of no other gives its rovers at most an eighth of its disk, for up to 48 hours by default. That is 1 TB in the reference fleet, all of whose rovers make 0.96 TB in that time.

**What no rule can avoid.** Let a lander have room for either the rovers' new data or an unheard keeper's last copies. In one history that keeper is dead, and in the other it comes at time T. The lander sees the same until T.
It must save the new data at some time in the first, and cannot take a second copy back, so it fails the second for any later T. The `silence` is the time after which the fleet takes a node for lost.
`it_holds_that_room_however_long_it_meets_only_rovers` now waits 60 hours, and is expected to fail.
