# A revision replaced an accepted result by a task that could not run

A tester that is a model saw a revision make another plan's deleted mask again, and so replace a result whose frame was deleted too.

**Cause.** The fix in ec664562 checked the inputs of the mask, but not those of its other readers.

**Fix.** `gone_of` leaves another plan's released result as it is if an accepted result that is built on it lacks an input. That undoes the earlier fix for this case.

**Test.** `a_followers_input_is_not_made_again_at_the_cost_of_an_accepted_result` failed without the fix. The script is tests/bugs/remade-input-strands-accepted-reader.

**Cost.** The follower that needs the mask waits, as in 0.5.0: `a_follower_runs_though_its_deleted_input_has_a_reader_that_cannot` is expected to fail.
It reads as stuck once the search for the mask has ended, so `wait` does end: `that_follower_is_stuck_so_that_nobody_waits_for_it`. To make the mask again for that follower alone was not tried.
