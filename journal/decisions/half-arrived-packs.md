# Half-arrived packs give way to released data

**The problem.** In seed 3000000649 a release took the last copy of a pinned dataset. The pin and the release were given in the same second on two rovers, and no sweep had ended.
No rule of holds or sweeps had failed. Both landers had deleted *for room*, while their whole packs took under two fifths of their disks.

| Cause | Where | What mending it did to the seed |
| --- | --- | --- |
| Spooled and partly fetched bytes were reported as not free, though the node sets room aside for them. A disk of 1,480 MB read as 873 for four hours | The simulator always, and the daemon at a start | Alone, nothing: the loss came 90 s sooner |
| With a fifth of the letters lost, nearly every pack waits a round trip for its holes. Each had room set aside for the whole of it, and released data went before any of them | Every node | It passes |

The first looked like the whole story, and was reported as such before the seed had been run again.

## Options

| Option | Why not, or why |
| --- | --- |
| Let the audit count partial packs towards a full disk | A wider excuse. A pack that is never whole would still cost a last copy |
| Drop all idle partial packs before any released one | A keeper is usually full to the brim with released data. No pack would outlast a cut or a lost letter there |
| Make room only as pieces come | Most of the room was in packs that were four fifths there |
| **Idle partial packs go first, down to a thirty-second of the disk or one pack** | The same rule as for cache. The audit stays as it is |

Past that share a consignment is put off, since it would only drive out its like. The cost is that a keeper which is full of released data has fewer packs in the post at once. For 8 TB the share is 250 GB.
Fetches that are under way in sessions are bounded only by their windows, as before.

## Packs that drove each other out

The check that shields begun packs counted on copies that are deleted only after partial packs, and eviction then took the longest idle part whatever its urgency.
Both now use one order. A pack also loses its shield an hour after its sender has stopped asking about it.

Seed 3000000229 still stalled after that. A pack that has come to rest elsewhere counted as needless on a rover that only passes it on, and needless parts go first, also for replayed letters.
No pack is needless now while its sender asks about it, and the seed passes.

## Other faults of the post

Each row has a test in `sim/tests/sim/letters/spool.rs`.

| Fault | Cause | Now |
| --- | --- | --- |
| A pack that a pass cut landed two passes later | A carrier asks for the next letter before the last has left, so two can be lost. One was taken back, and without its leaves | Both are, if their sizes say that they may not have left |
| Holes in a cut pack waited until all of it had gone | A report counted only if it came after the pack's last letter | Each range remembers its letter |
| Letters in reverse brought only some packs | Pieces ahead of their consignment were dropped | Up to 64 MB wait in memory for an hour. On disk they would need room that nobody has set aside |
| A spool that could not be written had a pack sent in every round trip | The reader just reported it missing | It is put off for as long as it has been failing, up to 12 hours: at most 10 tries in 60 round trips |
| 40 packs took 71 minutes through a relay with room for three | The pause after a refusal doubled up to 20 minutes, and no success ended it | A pack that is taken ends it |
| The same | Two landers relieved the relay at once. Their tokens pushed out the archive's, and the pack crossed again | A relay, and a lander that relieves one, stay below the archive's token |

Seed 3000000709 then had a node announce a result with a cut hash. The simulator posted pieces of a pack that its sender had deleted, and took one for sound. It now leaves them out, as the daemon does.

In 30 minutes, 21 of those 40 packs crossed with neither change, 24 with the first, 33 with the second, and all with both.
Letting only a lander that is asked relieve a relay was built and lost: the relay jammed, and carried 1,120 MB of 5,400.
