# When a keeper is away

All figures are simulated, one run each.

## The problem

One rule, "unheard of for 48 hours", did two jobs, and was wrong for both.

- It started repairs too late. Two landers were destroyed 44 hours apart beside a third with room, and the audit counted 996 violations.
- It stopped deletions too readily. A rover that is alone finds every keeper silent, so it refused 396 raw items while its disk was full of
  copies that two landers had acknowledged. [An earlier patch](full-nodes.md#a-cut-that-outlasts-the-silence) cleared room just before the 48th hour,
  but only if the fleet file gave `produces` and the rover was awake then.

Both need to know whether it is the keeper or the observer that is away.

## Telling the two apart

Only the last of these was built.

| Measure | Why not |
| --- | --- |
| A shorter fixed silence | Cuts of 2 to 30 hours are normal, and in one every node looks dead |
| Silence, counted only while the node has a link | A team that is cut off together has links |
| Silence, less the median silence of the fleet | In a fleet of many basins the median is a day old, so a dead lander next door would hide for a day |
| Meetings missed, against each link's mean wait | Terrain takes all of a rover's links at once, so the misses are not independent, and every cut looks fatal |
| Silence, less the age within which most of the node's own neighbours were heard from | Chosen. News of a neighbour brings all that it knew of the node, so this is time in which they really did not meet it |

A majority of the landers among the neighbours counts too, for the hours in which all rovers are away. Overdue nodes leave the count, or
each loss would make the next harder to see. An even split cannot be judged from inside, and falls back on the 48 hours.

A node is overdue when it has been missed for an hour more than 1.5 times its longest absence. Rovers share one such figure, since the cut that one has had
is the best guess at another's. A first sol has no history, so a rover is taken to be normal for 30 hours and a lander for 3, less the time that it has been watched.
Old absences fade over eight days. These constants were chosen by argument and not tuned.

## What it gains and costs

Four small rovers and three landers in steady contact, of which one is destroyed and never retired:

| | Time on one disk, median and p99 | Link bytes |
| --- | --- | --- |
| Repair after 48 hours | 48.0 h and 48.1 h | 29.7 GB |
| Repair when overdue | 1.3 h and 1.5 h | 27.2 GB |

The survey of 63 nodes, on three seeds, with the same program but for the further copy. The runs end about 30 hours after the fault.

| Fault | Link bytes without, GB | With | Packs on one disk at the end, without | With | Their wait for a copy, median and p99, h |
| --- | --- | --- | --- | --- | --- |
| One rover is destroyed | 2,163, 1,900, 1,946 | 2,159, 1,900, 1,946 | 0 | 0 | the same either way |
| Another lander than the home is destroyed, and a team is cut off | 2,022, 1,919, 1,999 | 2,076, 2,014, 2,090 | 90, 365, 93 | 0, 5, 0 | 12.8 and 28.8; 4.0 and 25.7; 3.0 and 3.1 |
| The home lander is destroyed | 2,047, 2,053, 2,058 | 2,102, 2,172, 2,159 | 118, 194, 272 | 0, 3, 47 | 2.5 and 21.0; 3.3 and 25.8; 2.3 and 29.0 |
| The home lander is down for 14 hours | 2,237, 2,109, 2,121 | 2,297, 2,242, 2,208 | 0 | 0 | |

So the rovers' ordinary cuts cost nothing, and a lost lander costs 3 to 6% more bytes. An outage that looks like a loss costs as much, in vain.
Tasks on time changed by between -21 and +441. Few packs are ever on one disk, because the rovers still cache most of a first sol. We put the long waits down to
cuts, but the longest were of [rovers that waited for a lander](../bugs/k13-a-last-copy-waited-for-a-lander.md).

Only the surviving keeper sends the copy, so that it crosses one link once.

## Deleting

A copy may go unless a keeper is retired, or has been *missed* for the 48 hours. The model check needed no change: its nodes already delete on any two
higher tokens and suspect whom they like. The patch that cleared room is gone, with two tests of its corners. The rover now refuses none of its 4,392 items.

Two more faults of the kind turned up on reading. A lone rover also took a token for cached packs whose keeper was another rover, which made them
impossible to delete. And with no `produces`, guests could fill all but a twentieth of its disk. Such a rover now keeps a quarter.

The first design made a copy with an overdue keeper undeletable, as the repair might need it. But one dead lander would then freeze two thirds of every rover's cache
within two hours, and leave no room for second copies. Such copies are only evicted last.

## A full home

A home keeps guests out of the room for its plans' open tasks. That was not enough for a 400 MB lander that had filled with raw data before the plan came, because duties
only ever drain towards landers.

| Landers in the fleet | Of 100 results of 10 MB, at home in the end: room kept | And copies handed back |
| --- | --: | --: |
| 3 | 100 | 100 |
| 2 | 3 | 100 |
| 1 | 3 | 100 |

Handing back took three corrections. With one lander only 51 results came at first, because the rovers took tidy tokens, which stay below a lander's. With two landers the last
results took seven hours. On reading, the room went back to raw data as soon as the tasks were accepted elsewhere, so a shortage now holds it too. The two changes were measured only together. Then results that the lander had evicted
drained back to it and pushed out others, at 290 MB an hour, so those now come as guests.

## Partial packs

A partial pack was dropped after two idle hours for each 10 MB, so with contacts three hours apart none of 60 results arrived. Waiting for the `silence` instead would only move the
edge. A part now stays until its room is needed, or its pack has come to rest elsewhere. All 60 arrive, and a test has contacts 70 hours apart.
