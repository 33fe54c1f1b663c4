# A wiped relay saved nothing for 48 hours

A model found it with `tests/bugs/wiped-relay-saves-nothing`. It refused a small frame with 4 GB free.

**Cause.** It held seven eighths of its whole disk for repairs, and guests may have only half of a relay.

**Fix.** A node holds seven eighths of the room that guests may have.

**Test.** `a_wiped_relay_or_archive_that_meets_only_a_rover_saves_some_of_its_data` failed before.

**Cost.** A wiped lander gives about 12% of its disk to new data, where it gave 7.5%.
