# An input does not cross a full lander

**Open.** No fix was tried. Nothing is lost, but the task does not run.

**Found by** swarm seed 2301960306 at d41eeb1d, which a model traced. The group is the chain rover-3, rover-1, lander-2, lander-3. Only rover-3 may run the task, and lander-3 has its frame of 40 MB.
After four days lander-3 still offers the frame, and lander-2 answers `NoRoom`.

Lander-2 uses 673 of its 685 MB, and 541 MB of that is raw data. Both its neighbours have over 750 MB of room.

**Likely cause.** A lander takes copies until only a twentieth of its disk is left. Unlike [a relay](raw-data-unsaved-beside-full-relay.md), it keeps no room for fetches that cross it.

**Test.** `known_issue_an_input_crosses_a_full_lander_whose_neighbours_have_room` is expected to fail. The same input crosses if the lander has room.
