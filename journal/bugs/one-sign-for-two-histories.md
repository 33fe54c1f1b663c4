# Six faults of stored data, most from one sign for two histories

Each had been listed as a cost of a design. In most, the node had not written down the one fact that tells two histories apart.

## A dropped copy and a lost one

A retracted token meant that a full lander had dropped released data, or that a wipe had taken it. Rovers that were over half full refused both, so swarm seed 2000200289 ended with one copy.

Refusing only if the other keeper is a rover would cover that seed's story, and not a wipe beside a rover. So a lander that drops a pack now says so, as an arrival with the number of the token that it retracted.
A later token that is lost does not match it. What a lander has dropped on purpose still gets a second rover only if that is half empty, since no rover could ever delete it.

## A new lander and a wiped one

Both have an empty disk, so both [held seven eighths of it back](../decisions/repair-before-a-first-save.md) for two hours. A lander now leaves a sign in `keys/sent` once it stores anything.
Only one that finds the sign, or hears of tokens that it has lost, holds room. Asking peers alone would not do: the case is a rover that knows nothing.
On real nodes a new lander saved 12 of 12 items, against 2 before. A lander whose keys are replaced along with its disk passes for new until it hears of its tokens.

## An empty list of sent packs and a lost one

| Option | Why not, or why |
| --- | --- |
| List the packs again from the shelf and the book | Does nothing if the damage is first seen at the start after the wipe, which was the tester's case |
| Have `init` write the file, so that its absence is a sign | Says only that something is lost. Every seal would wait for all nodes |
| **Two copies, one beside it and one in the store** | A start takes the union, mends each and logs it. Only one is synced, so there is no further `fsync` for a pack |

On real nodes, with the file flipped or deleted along with a wipe, the seal waited for the absent rover and listed 4 of 4 names, against 2 before. Replacing `keys/` and the store at once still cannot be noticed.

## A keeper that is absent and a sealer that is cut off

A seal waited without limit for a node that was known to keep its lost data. It now gives up after one `silence`, and the short list is flagged if that node returns.

**A wrong guess.** I first gave up on any keeper that was silent. `a_seal_lists_what_the_disk_lost_however_long_ago` failed: a rover in a long cut finds its landers silent, and sealed a list that it knew to be short.
So the keeper must have been missed by its own neighbours. A node that is itself cut off still refuses, for as long as the cut lasts, and `--partial` overrides that.

## Salvaged items and new ones

Items that were moved out of a rotten pack joined the open pack. A pack goes only when all of it is released, so the next put kept them for good. They now get a pack of their own, at the cost of one small pack for each rotten one.

## An upgrade that does not fit

Its commit failed like any other on a full disk, so the node started again, for ever, and could never delete. It now stops with the room that it needs, and puts `FORMAT` back so that 0.4.0 can run and free some.

A check before the upgrade would have to guess: the size of `records.db` is far too much for an archive, whose rows of packs do not change. Converting in several commits was turned down [before](../decisions/one-migration.md).
The log is emptied first, since a failed commit can lie whole in it. Formats before 1.5 are not put back, because opening them already adds a row.

On a real lander with 2,500,000 pins and a full tmpfs, the new program exited 1 and asked for 143 MB, 0.4.0 then started, and the upgrade worked once there was room. The figure is a bound, at four times the new rows.
