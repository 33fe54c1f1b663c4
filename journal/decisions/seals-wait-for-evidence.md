# A seal waits for evidence

## The problem

Testers that are models made a seal short in six ways. The node took its list for whole unless its damaged disk could name a pack that it had lost. Even then, a release or a timer excused the pack.

## The rule

A node seals if its list of sent packs is whole and the names of each missing pack in it have come. Otherwise it seals once two sweeps have passed since the last loss. Their ticket is stored, so restarts do not begin the wait again.

The list is not whole, and says so for good, after any of these:

- It is a copy, was damaged, or could not be written.
- The store was repaired.
- A peer tells of a start of this node that the list lacks. That shows a wholly new disk. A list that began at an upgrade does not know the earlier starts, so it counts only those since then.

A peer's news of an unlisted pack that has left the node has the same effect.

## Options

None of those that lost was built.

| Option | Why not |
| --- | --- |
| Wait for sweeps after every loss | One dead node would stop the seals of a wiped rover that has all its names back |
| Wait after every start | It breaks promise 4 |
| Keep the timer, on the local clock | It still ends in a list that is known to be short |
| Ask for the names under one prefix at each seal | Every later seal would wait for the whole fleet |
| Bring released names back as pages | At 500 names a round trip, a rover with a few contacts a sol would wait for weeks |
| **Bring them back as rolls** | Chosen. Every ledger keeps them, so they are asked for only in a fleet that has a seal, or when one is tried. Their memory after a wipe late in a long mission was not measured |

## Why no rule can spare the wait

A tester that is a model gave a rover a new disk while an unrelated rover was away. Both landers had all its frames, and `seal` still refused after 84 mission hours. That breaks promise 4 as the brief words it. Take two histories:

1. The rover gives three frames to the landers, stops, and gets a new disk.
2. It does the same, but starts once more before the disk is changed. Out of the landers' reach it takes a fourth frame, and saves that on the absent rover, as promises 1 and 4 let it.

The new disk and every node in reach hold the same bytes in both, and hear the same. So a rule that seals in the first seals short in the second.
Any absent node can play that part, and any prefix. No farewell to the landers helps, since the second history has it too. So the wait must cover each node that has not been heard since the loss.

If the list has survived and names a pack that nobody in reach has, it seems enough to hear the peers to which that was offered. It is not: such a peer may have passed the pack to both keepers, and then gone back to a snapshot.
That loss is repaired at once, so it is within the promises, and it looks like a restart.

That leaves one case in which the wait need not be so wide: every start that was offered the pack is still running. So the node lists those starts, and seals once each is in contact
and has signed a sweep that began after the names were asked for. Their tokens alone would not do, since a copy may be taken without one. Sixteen packs share an entry, or the list would grow by 64 bytes with every pack, for good.

This does not help a new disk, which has no list. It was held back at first, because its further writes shifted swarm seed 3000000905 into [a stall that had another cause](../bugs/restarts-and-letters.md#answers-that-a-restart-replaced).
`a_seal_waits_only_for_the_starts_that_were_offered_the_lost_pack` tests it.

## A count ends both the wait and the doubt

What tells the two histories apart is outside the fleet: the instrument knows how many frames it took. Each name that a node knows as its own was put there, so a node that knows so many knows them all.
`seal --count N` therefore asks for no sweep and no sync, and refuses while names are lacking. That also covers the losses that no node has noticed.

| Option | Why not |
| --- | --- |
| Count all names under the prefix | A frame of another node, or the list of an inner seal, could make up for a lost one |
| Compare the count with the length of a list that stands | It was built, and confirmed another node's list that left out all of this node's names |
| Seal at once, and hold back only the acceptance of gathers | `.sealed` would be bound to a short list, and readers of saved results would get short gathers |
| Refuse a short count for good once sweeps have passed | The frame may still be on its way from the instrument, which can also put it again |

The tests are in crates/core/tests/nodes/seals/counted.rs. The swarm draws right and wrong counts.

## What stays open

A snapshot of the whole file system looks like a restart, and a folder fresh from `init` like a new node, until a peer knows better. A seal without a count is then flagged, and its skipped tasks run.
Released names that a node lost together with its `keys/` under 0.5.0 are not asked for either.
