# Raw data stays unsaved on a rover whose only peer is a relay with room

Swarm seed 3077100039 showed it at d5aee4c0, and has since shifted. A rover and a relay of 400 MB were alone for 96 hours. The relay held 253 MB and offered no room, so a dataset of 1 MB kept its one copy. Nothing was lost.

A relay takes at most five eighths of its disk from the surface. It keeps the rest for results, requests and what an archive sends, since it cannot delete raw data until an archive has that.
The swarm's check expects it to keep only a twentieth.

**Fix.** That room is kept only while the fleet has an archive that is not retired. Without one, data that is short of a copy may take all but a twentieth of a relay, as of a lander.
`a_rover_saves_all_that_would_fit_on_its_only_relay` was the expected failure, and now also fills nine tenths.

**Cost.** Such a relay has less room for fetches that cross it.

**Open, with an archive.** The relay cannot delete a second copy until two other nodes keep it, which may be never. If it gave all its room away, nothing could cross it again, and the archive's copies could repair no loss on the surface.
While the archive is away, the relay cannot tell that future from one in which the room is never needed. So some room must stay closed, though the three eighths are a choice: one is for those repairs, and two for results and fetches.
`known_issue_it_does_so_while_an_archive_is_out_of_reach` is expected to fail.

**A failed attempt.** The room was opened, as in a fleet with no archive, while no archive had been heard of within the `silence`. That test then passed.
But once the archive came, a map of 30 MB did not cross the relay in 96 hours. `a_fetch_crosses_a_relay_that_took_second_copies_while_the_archive_was_away` showed that, so the change was not kept.

**Also open.** With the room kept, a map of 60 MB whose only copy is on the archive does not cross that relay either. By reading, unsaved data cannot cross as cache, and so must fit in the archive's eighth.
`known_issue_so_does_a_fetch_of_unsaved_data_of_over_an_eighth_of_the_relay` is expected to fail.

**A second reading** finds the limit right. A second copy on the relay cannot be deleted before the archive has one, so room that is given away is gone for as long as the archive is. The data that is turned away
is still on its rover, and is truly shown as unsaved. With the reserve spent, a lost lander could not be repaired and no result could cross. A setting would only move the line, as more `storage` does.
