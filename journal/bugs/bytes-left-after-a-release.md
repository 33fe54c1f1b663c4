# Under 1 MB was left after everything had been released

**Found by** testers that are models, twice. This cause fits what they saw, but was not traced on their disks.

**Cause.** A transfer that is cut leaves a part of its pack on the receiver. If the pack is released before the next contact, nothing completes it. The part of a
raw pack is then kept until it has been idle for the fleet's `silence`, and that of a result for two hours. It counts as cache meanwhile, and goes when room is needed.
The wait begins again at each start.

That costs no data and no room, so nothing was changed.

**Test.** `the_part_of_a_released_pack_that_had_arrived_goes_within_a_silence` in crates/core/tests/nodes/room/sweeps.rs. It sees the part outlast every whole copy, and then go.
