# An emptied relay took a restart for a wipe

A model found it with `tests/bugs/emptied-relay-saves-nothing`. After a clean restart, a relay that had no packs left refused new data for 48 hours.

**Cause.** A node that had once stored a pack, and started with none, counted as wiped.

**Fix.** That now holds only if it started without records, or has learned that it lost its disk.

**Test.** `a_relay_that_has_passed_everything_on_holds_no_room_after_a_restart`, which was written after the fix.

**Cost.** None is known.
