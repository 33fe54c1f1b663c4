# Letters on real nodes

The last three open faults are [mended](half-arrived-packs.md#other-faults-of-the-post).

A model that had not written [letters](letters.md) ran fleets of three to seven real nodes, and moved Earth's folders itself. Each case ran once.

## What held

| Case | Outcome |
| --- | --- |
| Orders and a new fleet file from Earth, with a fifth of the letters lost, and the rest shuffled among old ones | Each took effect within five round trips. `seal` is refused, since only the node that took the data can give it |
| Either end wiped, its old letters replayed, and its payload withheld | It went on catching up. After fresh letters the other end said `local`, and `saved` only once the bytes had come again |
| A release on Mars, while Earth's plan and pin for that data were withheld and its old letters replayed | Nothing was deleted. Once the post moved, just the unneeded data went |
| Earth restored from a backup, and the relay wiped with a result on it | The pin, its data and the delivered results came again |
| Half a backlog by letters, the rest in a session, then the old letters again | All arrived, and the spool was empty |
| An outbox that nobody empties, and an outbox or spool that cannot be written | The first stopped at 15 MB. The others recovered once mended |
| A tenth of the datagrams lost in bursts of 50, at 2 Mbit/s | 6 MB took 47 s, where the bare rate needs 24 |

## What is open

| Fault | Cause | What would mend it |
| --- | --- | --- |
| Raw data that only drained filled an archive of 40 MB. A delivery and a fetch of priority 9 then never came | The archive becomes a keeper of all that drains, and a keeper cannot delete | Room that draining may not take, as a relay has, or handing copies back to a lander |
| News that was 53 minutes old read as 45 after Earth had been off for 30 more. It was right again after a quick round trip | Postmarks are only in memory. The saved clocks leave out time in the post and time switched off | Saving postmarks with the clocks. They also choose seats, so that needs a run of the swarm |
| 100 MB took 80 minutes through a relay of 40 MB, which paused for up to half an hour with idle links | Not traced. The lander seems to notice late that the relay has room again | |
| Of 4,000 small datasets whose letters came in reverse, 1,440 arrived. The rest were sent again | Pieces ahead of their consignment are dropped | Keeping a bounded number of stray pieces |
| While the spool could not be written, a pack of 3 MB was sent seven times in ten round trips | The reader reports the pack as unknown, and not as refused | Answering "not now", which backs off |

## A wrong guess

A `retry` from Earth seemed lost, as the task still read `failed`. Its logs showed that it had run again, and that the sandbox had refused it a file.

The age of news has since been mended: postmarks are saved with the clocks that they date. Its known-issue test is now an ordinary one.
An archive now [keeps room](../runs/urgent-results-for-earth.md#an-archives-room) for deliveries and fetches.
