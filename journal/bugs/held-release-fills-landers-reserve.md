# held-release-fills-landers-reserve

**Found by** a tester that is a model, on real nodes with no fault, in a trial of the fix for [full-landers-deadlock-releases](full-landers-deadlock-releases.md), which caused it.

**How it showed.** A planner released the inputs of an open plan. A full lander took 19 MB more of them, and then refused 14 of the 20 MB of raw data that it keeps room for.
Pinned data did the same, and so kept the unpinned from passing.

**Cause.** Any released pack could take the reserve, on the ground that it would be deleted at once. One that a pin or a task holds is not.

**Wrong guess.** That such packs could take only the share for results. They reach into three quarters of the whole reserve.

**Fix.** A pack passes only if nothing holds it back. The sender judges that in its turns at released packs, and the receiver again when the pack is consigned.

**Tests.** `released_data_that_is_still_held_takes_none_of_a_full_landers_room_for_raw_data` and `pinned_data_does_not_stand_in_its_way` in crates/sim/tests/sim/draining.rs. Both failed before.

**Cost.** A release also asks the plans about packs that have reached only one lander. A pin or plan that comes while a pack is passing leaves that pack in the reserve.
