# A repaired lander saved nothing for 48 hours

A model found it with `tests/bugs/repaired-lander-saves-nothing`. A rover gave a wiped lander all its packs back, and the lander then refused new data.

**Cause.** Knowing of its losses ended the wait only while some were still unmended.

**Fix.** Once it has known of any, the wait is cut to two hours, on disk too.

**Test.** `a_wiped_lander_that_a_rover_has_repaired_saves_new_data` failed before.

**Cost.** Room is not held after those two hours for losses that the rover did not know of.
