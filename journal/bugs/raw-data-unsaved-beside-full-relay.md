# Raw data stays unsaved on a rover whose only peer is a relay with room

Swarm seed 3077100039 showed it at d5aee4c0, and has since shifted. A rover and a relay of 400 MB were alone for 96 hours. The relay held 253 MB and offered no room, so a dataset of 1 MB kept its one copy. Nothing was lost.

A relay takes at most five eighths of its disk from the surface. It keeps the rest for results, requests and what an archive sends, since it cannot delete raw data until an archive has that.
The swarm's check expects it to keep only a twentieth.

**Fix.** That room is kept only while the fleet has an archive that is not retired. Without one, data that is short of a copy may take all but a twentieth of a relay, as of a lander.
`a_rover_saves_all_that_would_fit_on_its_only_relay` was the expected failure, and now also fills nine tenths.

**Cost.** Such a relay has less room for fetches that cross it.

**With an archive.** The relay cannot delete a second copy until two other nodes keep it. If it gave all its room away, nothing could cross it again, so it kept three eighths even while the archive was away.

**A failed attempt.** The room was opened, as in a fleet with no archive, while no archive had been heard of within the `silence`. That test then passed.
But once the archive came, a map of 30 MB did not cross the relay in 96 hours. `a_fetch_crosses_a_relay_that_took_second_copies_while_the_archive_was_away` showed that, so the change was not kept.

A second reading then found the limit right. With the room kept, a map of 60 MB whose only copy was on the archive did not cross that relay either, since it had to fit in the archive's eighth.

**The same attempt, with [the passage](../decisions/the-passage.md).** Unsaved data now crosses a relay without a token, and a relay that turns a fetch away passes tokens back. Once the archive is there, it and the rover can be the two keepers.
So the room is opened while every archive is silent. `it_does_so_while_an_archive_is_out_of_reach` and `so_does_a_fetch_of_unsaved_data_of_over_an_eighth_of_the_relay` were expected to fail.

**Cost.** After such a silence, a fetch or a repair from the archive of over a twentieth of the relay waits until some node on the surface has room for the relay's copies. Saving raw data comes first.
While an archive is heard of, the three eighths stay closed.
