# Saved data stayed on one disk behind a full rover

**How it showed.** With a shifted timing, seed 29 of `saved_data_ends_on_two_disks_though_the_last_lander_is_retired` left one dataset on one disk for 60 hours after its lander was retired.
Nothing was lost, but one more loss would have taken it. The timing only decided which rover had the last copy.

**Cause.** That rover's only peer was a rover with 6 MB of room for guests, and the dataset had 10. Behind it were a relay and two rovers with room.
[The passage through a rover's reserve](raw-data-crosses-a-full-rover.md) was open only to data that was never saved. Nor did a relay count as a way onward if its room was open only to repairs.

**Fix.** Raw data may pass whenever it has one keeper, and the room that a lander, relay or archive would give to this rover's repairs counts as a way onward.

**A wrong turn.** The first form let a repair in though the only neighbour with room was its sender. It then blocked the passage for good, which
`no_fault_in_a_passage_loses_raw_data_or_keeps_it_unsaved` showed. So a rover now notes which neighbours have room, and a repair passes only if one of them does not keep it.

**Tests.** The two in `repairing::passage` stage it. Both failed before, with none of five datasets repaired, and the second also fails without the relay's room.
Seed 29 with the shifted timing failed before, and passed with the first form. It was not played again with the last.

**Cost.** A copy that a full rover already has still takes a token at once, since that is the quickest repair. So the rover must remember which pack came only to pass, and a restart forgets that.
The pack is then saved there, in the reserve. That is at most one pack a restart, and no pack passes once half of the reserve is taken.

**Two full rovers, and a silent keeper.** Data did not pass either, since a rover knew only its neighbours' room, and only a keeper that was retired or wiped counted as lost.
A full rover now tells its neighbours which nodes with room it leads to, and a silent keeper counts too. It names the nodes, or a repair would set out towards the room of its own keeper.
`it_is_repaired_across_any_number_of_full_rovers` and `it_is_repaired_though_its_other_keeper_is_only_silent` failed before.

**What is left.** A pack that is larger than [the passage](../decisions/the-passage.md) does not cross.
