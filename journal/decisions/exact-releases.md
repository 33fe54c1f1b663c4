# A release covers exactly what was heard of

All figures are simulated.

## The problem

A release names prefixes, and must spare what is put under them later. It did so with a *horizon*: for each start, the
highest pack number that the asked node had heard of. But a rover fills one pack for each priority, and numbers a pack when it opens it.
An urgent item seals pack 1 at once while pack 0 stays open. A release then covers pack 0, the cut-off rover adds new data to it, and on
its return every copy is deleted. In a scenario with five such items, a later plan finished 0 of 5 tasks.

Two checks should have seen it. The audit excused any deletion under a released prefix, whenever the item was put. The swarm drew no
releases, and only one priority.

## Options

These were weighed by argument. Only the last was built.

| Rule | Why not |
| --- | --- |
| Sealing a pack also seals every lower-numbered open one | It makes safety depend on how packs are filled, which is policy and keeps changing. It does nothing for a rover that still runs the old program when the release is given |
| Number a pack when it is sealed | The same, and each seal becomes a rename on the disk |
| The horizon stops at the first number never heard of | A crash renames the open packs, so their numbers stay unheard of for ever, and nothing after them could be released |
| Give the release a time, and each item too | Wall clocks decide nothing here |
| The release also lists the gaps below its horizon | Chosen. A pack is heard of only once it is sealed, so the rule needs nothing from its maker. A gap costs two pack ids |

The scenario now finishes 5 of 5.

## Releases that are already stored

They have no list of gaps. The first idea was to work one out at the upgrade, from the node's own ledger. That fails on the very rover
that has the pack: it has no gap, and would publish a release that covers it. Manifests could clear some packs, since only the last of each
priority can have been open, but the later packs that prove it are the first to be deleted.

So an old release covers nothing more. Packs that a keeper had marked still go. The cost is that a release which was still waiting, as for a
pin, has to be given again.

## The same bytes, put again

A put of bytes that are already here changes nothing. If that copy was released and only waiting to go, the put was acknowledged and
then deleted. Such bytes now get a new pack. A node that has not heard of the release still treats the put as a repeat of the first.

## The checks

Every excuse of the audit and the history check was read against the manual. `crates/audit/tests/excuses.rs` and the history check's
doctored records now have a case on each side of these:

| Excuse | It was | It is |
| --- | --- | --- |
| Released data may go | Anything under the prefix, from the time in the scenario | Packs that were whole before a release was answered, and no result that stays unaccepted |
| One lost copy, until the repair | Also for a node that knew the keeper to be retired | Not for that node |
| A result called readable without its bytes | On any node that ever ran the task, or lost the pack to any fault | While the output is in an open pack, or has rot that the node has yet to find |
| A mismatch that is not flagged yet | If any node had stored a copy in the last ten minutes | If the home has |
| No right answer can be computed | A result whose input never existed passed | It is a wrong answer |
| History: a refusal for room | Excused by the rover's own isolation. A rover with no cache always passed | Only a keeper that the fleet has missed. A rover that is alone must use ample room |
| History: released data | Also if the release was refused or came first, or a node merely said so | Neither |
| Swarm: raw data that is gone | If its producer ever had a loss | If that came after the put |

Left as they were: the history check trusts a node's figure for its records, for which the manual gives no bound. The audit cannot
tell what a deleting node knew of pins and open tasks.

One check was too strict. With seals in the swarm, 5 of the first 1,800 seeds reported a wrong answer. In the one that was read, a wipe
had taken an unsaved frame before the seal, so the gather rightly went without it, while the audit expected it. The audit now allows a gather
to lack exactly the inputs that its sealing node can have forgotten, and all five pass.

The wider swarm found three more faults of the checks, and none of the node's copies. The audit did not count the acknowledgment of a keeper that
later lost released data. The swarm asked for a second copy of released data. And in 4 of 10,800 seeds it asked a wiped or new home to announce a result that a release
had deleted. The simulator had one too: it salvaged a rotten open pack without the item that had just joined it.

## Seeds as regression tests

Six swarm seeds stood for five old stalls, and would have gone on passing under a new policy without meeting them. One had a script already,
and the others are now in `crates/sim/tests/sim/stalls.rs`. Each old fix was taken out again to see its script fail. Three do. The script of
the flooded hub passes without its fix too, so it stages the situation but not the stall.

The first script for the jam asked that every pack reach both landers, and failed. That was a wrong guess about the design: a pack that one
lander has is not pushed on across rovers that have room. The script now asks that the rovers keep taking new data.
