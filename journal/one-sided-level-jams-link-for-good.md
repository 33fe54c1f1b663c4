# An exchange that left one side level never ended

**Found by** a tester that is a model, on real nodes. 0.3.0 has it too.

**How it showed.** A rover had more to tell a lander than a contact of 90 seconds carries. Every contact carried the same first megabytes, which the lander had. No cancel and no raw data crossed.

**Cause.** The lower-numbered node lists what changed since the other was last level with it, and the other sends all of its own changes that are not on that list. A cut contact could leave only the rover
level. What the lander had got from it was then too old to be listed, so the rover sent it again.

**Fix.** The listing node goes on listing from the same version until it is level itself. The messages are the same, and so are contacts that follow a finished one.

**Test.** `brief_contacts_finish_an_exchange_that_leaves_only_one_side_level` in crates/core/tests/nodes/pins.rs failed without the fix.

**Cost.** After a cut exchange the list is longer, and a shard that differs is compared from the earlier version.

**What is left.** By reading, a shard that the listing node had before the first such contact is not listed. If the peer has just got it too, it is sent back in each contact, until one is long enough.
