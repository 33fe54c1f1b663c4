# A team that was cut off could not evict

Found by a tester, a model that attacked custody.

**How it showed.** Three rovers were cut off together for 54 hours. One had a disk full of cache that both landers had acknowledged, and refused all raw data. Alone, it would have evicted.

**Cause.** A node is missed while most of its circle is heard from. The team was most of each lander's circle, so both landers were *gone*, and their tokens void.

**Fix.** No team can tell that from the loss of both landers, but one loss at a time is what is promised for. So if a keeper is gone, and both keepers are silent and
fell silent within a `silence` of each other, the copy is *stranded*. Raw data may displace it, after everything else. Nothing else may, and a retired keeper never counts.
That is the bound that a lone rover has anyway: it goes on trusting a keeper that had been missed for less than `silence` when its cut began.

**Options that lost.** Requiring both keepers to be gone misses a team that is most of only one lander's circle. Changing who counts as missed would also delay repairs and takeovers.

**Cost.** If both keepers really are lost within 48 hours, new raw data can displace the last copy of older data. Promise 2 holds, since both had acknowledged. Results and second copies still find no room
in such a team.

**Tests.** `keeping::a_team_that_is_cut_off_for_days_still_makes_room_for_raw_data`, and `but_not_on_the_word_of_a_keeper_that_was_gone_before_the_cut`.
