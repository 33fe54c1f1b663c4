# An input did not cross a full lander

**Found by** swarm seed 2301960306 at d41eeb1d, which a model traced. The group is the chain rover-3, rover-1, lander-2, lander-3. Only rover-3 may run the task, and lander-3 has its frame of 40 MB.
After four days lander-3 still offers the frame, and lander-2 answers `NoRoom`.

Lander-2 uses 673 of its 685 MB, and 541 MB of that is raw data. Both its neighbours have over 750 MB of room.

**Cause.** A lander takes copies until only a twentieth of its disk is left. It passed tokens on to make room only for what it wanted itself.

**Fix.** A lander, relay or archive that turns away what another node asks for keeps that much room from saved data for half an hour, and passes tokens on until it has it. See [the passage](../decisions/the-passage.md).

**Test.** `an_input_crosses_a_full_lander_whose_neighbours_have_room`, which was expected to fail.

**Cost.** The copies that make way cross a link, and drain back later. It needs a neighbour with room, and clears at most half the disk.
