# A repeated put renews its pack

**The problem.** A put of saved bytes was stored and sent anew, because [a release that its node has not heard of](../bugs/put-after-unheard-release.md) may cover the first copy.
Testers that are models ran `put --each` on a growing folder from a timer. Twelve passes over 36 MB sent 372 MB and filled two landers of 200 MB, and new frames then stayed unsaved.

Three things had to stay true. A release does not cover a later put. A later release does. And `--wait` says `saved` only once two disks will keep the bytes.

| Option | Why not, or why |
| --- | --- |
| Skip what is saved | `--wait` says `saved` of data that an unheard release then deletes |
| Keep a local record, and copy when a release turns up | The node cannot tell an earlier release from a later one, so data that was ever repeated could not be released |
| Hold a spare copy until a sweep has passed | `--wait` would wait for every node of the fleet |
| A new pack that shares the old one's bytes | Room, eviction, rot and the store would all have to know of sharing |
| A shard of renewed names | Exact by item, but every node would keep every name, and nothing files it |
| **A fact in the pack's tokens** | Chosen. It travels, is filed and reaches the keepers as tokens do |

All were weighed by argument, and only the last was built. It had been [turned down before](../bugs/repeated-put-wait-never-saved.md), since a mark overrides the note and a node cannot order a release. Two things answer that:

- A renewal is numbered like a pack, under a third id of its start. So a release's horizon says which renewals it had heard of, with no new field and no clock.
- A mark ends only the renewals that its keeper knew. A marked pack with another is rescued, as for a late pin.

A keeper confirms a renewal once it has read its copy from the disk. One confirmation makes the put saved, and the node keeps its copy until it has two.
If the pack has left the node, the bytes wait in an open pack that is then deleted. The book notes a put's priority and attributes, so that only a true repeat is taken for one.

**A wrong guess.** A counter for each pack seemed enough. But a restored disk rewinds it, and an old release then covers a new put. Numbers must belong to a start.

**What a repeat says.** A higher priority is stored as a new copy, since a pack's label never changes. A lower one cannot slow the copy that exists, so it is refused. With none, the put keeps what it has.

**Cost.**

- A renewal covers its whole pack. If a known release covers another item of it, the put is copied once instead. A release that crosses the renewal misses those other items, and must be given again.
- Repeated data reads `local`, and cannot be evicted, until a keeper answers. A neighbour that is no keeper does not save it.
- Each keeper reads the whole pack for each repeat, one pack at a time. Repeats that come meanwhile share the next reading.
- Each renewed pack is a run of its own in the ledger, and is never spent. If a mark crosses the renewal, its series is never filed.
- A restart closes the open pack of data that had left, so that is sent once more.

**What a second reader found.** A tester that is a model wrote scripted cases, and 3,000 random orders of puts, releases, cuts, restarts and full disks.

| Fault | Fix |
| --- | --- |
| A keeper confirmed without reading. With both copies rotten, real nodes deleted the good bytes of the repeat, and the data was lost | The reading. Sending the bytes again is what renewals are there to avoid |
| Two rovers confirmed, unaware that two landers had taken their tokens. They then evicted on those tokens, and the landers had deleted on an earlier release. The data was lost. Only a scripted case found it | A node that has confirmed answers for the repeat as its maker does: it deletes only on keepers that have confirmed too, and rescues a marked pack |
| In 35 orders the repeat went on in a new pack, but the marked one spoke for it once that had left, so it never read `saved` | A marked pack gives way to any other of the name |
| Later releases left out a renewal whose pack was marked, so the deleted data never read as released | Such a pack counts as unreleased |

The audit requires that a repeat with no pack of its own keeps a copy on its node, or two elsewhere, until a later release.

**Deleted:** the two messages that asked after an unsaved pack, the set of packs that no peer could have, and the refusal of a third unsaved copy.

**Tests.** crates/core/tests/nodes/puts/renewals.rs and crossings.rs, and `a_repeated_put_replaces_the_copies_that_have_rotted_on_its_keepers` on real nodes.
