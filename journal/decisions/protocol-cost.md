# What the protocol costs, and how close that is to the floor

All figures are simulated, for seed 1, unless they say otherwise. *Reference* is one basin of 63 nodes
with 200,010 tasks over 1.5 sols. *Dense* is the same with contacts six times as often, and a plan of 260
blocks. Bytes repeat exactly. Processor time does not: one program took 52 to 76 s on shared hosts, so
programs were compared side by side on one host. The hosts had no instruction counters.

## The problem

The aims were half the processor time on the reference and a quarter on dense, and 1 kB and 2.1 kB of
metadata a task. The profile of 3942560 was flat: no function had 6%, and most of the time went on waiting
for memory. So the messages were counted, with how much of each was news to its receiver.

| at 3942560 | reference | dense |
| --- | --- | --- |
| Metadata a task | 1,913 B | 6,291 B |
| Contacts | 4,220 | 17,444 |
| Items in manifests, and the hashes in them that were distinct within a message | 2.1 and 4.3 million | 2.8 and 6.2 million |
| Runs of tokens compared as contacts opened, and those that were news | 5.3 and 1.1 million | 31.2 and 1.2 million |
| Runs pushed during contacts, and those that were news | 3.1 and 1.9 million | 28.2 and 14.2 million |
| Heartbeats | 36 MB | 138 MB |

## The floor

This is arithmetic. It keeps the promises, and the rule that every node of a basin hears of every token.

| bytes a task | reference | dense | why |
| --- | --- | --- | --- |
| Results' manifests | 140 | 140 | Two hops, each with the result's hash, about one new input hash, and 4 B |
| Raw manifests | 45 | 45 | 0.6 items a task, two copies, 36 B |
| Token state | 30 | 155 | 2 B for each run that is news to a node |
| Handshakes | 65 | 260 | 3 kB a contact |
| Heartbeats | 45 | 170 | One in half of the 24 s after which a link is given up |
| **In all** | **325** | **770** | |

A contact needs its handshake, 8 B for each shard that changed, and the runs that differ.

A fleet's state is far larger than any cache, so cycles are counted in misses of about 100 ns. Filing one
copy of an item takes about ten, a run of news five, and a message twenty. With the counts above, that is
about 6 s on the reference and 17 s on dense, or 90,000 and 250,000 cycles a task, before any policy has
decided anything. 3942560 took ten and twenty times as long.

## Bytes

Each row compares the programs before and after the change, for the kinds of message that it touches.

| change | reference, MB | dense, MB |
| --- | --- | --- |
| A contact sends only the slices of a shard that changed since the two were last level | compares 15.9 to 12.1 | 72 to 39 |
| A session remembers ids, cells, names and hashes, and a predicted value takes a bit | manifests 197 to 144, facts 49 to 25, offers 22 to 16 | 330 to 225, 465 to 251, 88 to 64 |
| A heartbeat every 6 s, not 3 | 36 to 18 | 138 to 69 |
| No fact is pushed to a peer that has just pushed it | facts 29 to 28 | 261 to 227 |

The rest of the fall comes from [sending fewer copies](hauling.md).

**Slices.** A shard keeps a version for each 32nd of it. A log for each author would be finer, but it goes
wrong on an old disk. Digests of slices would follow the true difference and not the changes, but cost a
round trip. With a cursor it hardly matters who sends first, so the measure of progress is now taken only at
a first meeting. The ledger also keeps its shards in the order of their changes, so listing them no longer
goes through all that is stored.

**The session's memory.** The codec stays a serde format that needs only `derive`. A long message still goes
in columns with zstd, and both ends then forget everything, which spares undoing a half-written message.
Messages that may overtake others at the disk's gate have a memory of their own.

| tried | outcome |
| --- | --- |
| 1,024 remembered cells of each kind, against 256 | 4% fewer bytes of facts. A rover with 62 peers could hold 27 MB of dead cells, so 256 it is |
| 2,048 and 16,384 remembered hashes, against 512 | Manifests of 108 and 105 MB, against 111, for 64 and 512 kB a session. Not adopted |

The guess was that the remembered cells would cut facts to a quarter. They halved them: 71% of the task
cells that a dense fleet lists are new to the session, because each handoff makes cells of its own, and
every later fact about those tasks makes another.

**Not built.**

| idea | would save | why not |
| --- | --- | --- |
| The receiver works out each item's hash from its bytes, and the manifest has one hash for the pack | About 40 MB on the reference | A fetch checks item by item and keeps what was right, and a hash that was not sent cannot stand for a later input |
| Leave out input hashes | About as much | The home needs them for `lineage` and to compare runs, and any carrier may be the one that reaches it |
| Push the bare fact, and not the cell that it was joined into | Perhaps a third of facts | A peer that lacked the rest could see a token without its lease |
| Do not relay what the source has sent to the peer as well | Up to a third of facts | If that link is cut silently, the cursor says that the peer has what it lacks |
| Push every 40 s, not 20 | Half of the pushes | It halves the slack in promise 5 |

The simulator charges every message a TLS record, and every link its heartbeats. A real link shares one
record among the messages of a step, and sends a heartbeat only when idle. The model was left as it was, so
that no gain here comes from counting differently.

## Processor time

| change | share of the profile before | after |
| --- | --- | --- |
| A step writes one record of what changed, and shards whole only now and then | Copying and freeing whole shards: 6% of dense | 2% |
| Slices, and progress only at a first meeting | Progress: 1.5% | none |
| A relayed pack is looked at when it is due, and not at every chore | 5% of the reference | 0.6% |
| Claimable tasks are found by range | 3.7% | 0.7% |
| The watch on promise 5 sets aside shards that are alike and untouched | 7.4% of dense | 5.8% |
| The session's memory | Encoding: 13% of dense | 14%: no gain, against the guess |
| Searching only the 160 nearest nodes' forecast | 20% of the first hour at 1,000 nodes | 7% of a later sample |
| A parcel of tasks keeps its pack's size, so no stowed manifest is read for it | 3% at 1,000 nodes | not measured alone |
| mimalloc in `sim` and `swarm` | | 15% less in all (five pairs: 4, 16, 16, 15 and 16%) |

The record of changes matters more to a real node, which encodes a shard and gives it to SQLite where the
simulator copies a pointer. A test writes under 5 runs for each one changed, where whole shards would take about 120.
Side by side, it and the slices gave 8% on the reference. On dense they gave 4% less on one host and 11% more
on another, which is within the noise.

mimalloc as the node's allocator had a rejoining rover at 67.2 MB against 66.0, and only with huge pages and
its delay before freeing turned off. The first of those settings is inherited by tasks. So nodes keep the C
library's allocator, and this gain is the simulator's alone.

| release build | processor time on the reference, two hosts | to build, in processor time |
| --- | --- | --- |
| Incremental, with frame pointers, as used for profiles | 73 and 76 s | not measured |
| Thin link-time optimisation, four code units. Chosen | 63 and 70 s | 13 to 18 minutes, in parallel |
| Fat, with one unit, of a program a few commits older | 63 and 68 s | 16 minutes, six of them on one core |

The first row was not an ordinary release build, so part of that gain is only the loss of its handicaps. 3942560
built in that way took 72 s, against 62.

## The outcome of the first pass

Both programs ran side by side, with seeds 1, 2 and 3, and a clean audit. The new one is e56c1af, which also has
[prices](prices.md), [the new hauling](hauling.md), terms, takeovers and overdue keepers.

| | 3942560 | e56c1af | aim |
| --- | --- | --- | --- |
| Metadata a task, reference | 1,913, 1,810, 1,885 B | 1,363, 1,263, 1,258 B | 1,000 B |
| Metadata a task, dense | 6,291, 8,435, 8,085 B | 3,107, 4,071, 3,964 B | a third |
| Processor time, reference, two pairs a seed | 51, 89; 95, 73; 67, 58 s | 60, 86; 104, 80; 76, 71 s | half |
| Processor time, dense | 399, 584, 536 s | 320, 434, 413 s | a quarter |
| On time, reference | 164,674, 195,573, 198,465 | 165,844, 195,485, 198,510 | no fewer |
| On time, dense | 151,171, 195,086, 195,901 | 151,616, 195,127, 195,934 | no fewer |

Every aim for cost is missed, and the reference takes a tenth longer than it did.

- **Time.** The savings above went on deciding more. Choosing what a peer gets is 10 to 14% of the profile, and
  prices are 4 to 8%. No function has 6%. What is left on dense is the number of changes: every node of a connected
  basin merges about one run for each task, and a quarter of those are handoffs of five tasks or so.
- **Bytes.** Seed 1 of the reference was at 1,118 B until results near their deadline got spare copies. Each copy
  of a result carries two or three hashes, which no encoding shortens.
- **Memory.** Two real nodes that rejoin with `stragglers` peak at 64.7 MB, against 63.1 for 3942560 and a limit of 64.
  The larger program maps 3 MB more of itself. Taking the room for two votes out of each cell won back 2.8 MB.

### A thousand nodes that stay connected

The guess was that such a fleet is one group. With contacts six times as often, its largest group has 107 to 241
nodes, and weighing each stretch by its nodes and links gives a critical path of one part in 8.6. So the
[stretches](simulator-speed.md) were kept. Playing one group on several threads would need rollback: a message
can be due in milliseconds, and a node acts about once a second.

The aim was 20 minutes on 32 cores, and no such host was free. On eight cores, an incremental build of ca14966 kept
4.1 of them busy and took 21 GB. It was stopped unfinished after 30 minutes and 7,500 s of processor time. It left
half of those cores idle, so the aim is most likely missed on 32 too.

## A second pass

It began at 70231b3, where seed 1 of the reference sent 267 MB.

### Manifests

Manifests were 147 MB of that, so they were counted by what their receiver had.

| consignments | how many | MB |
| --- | --- | --- |
| Of a pack that the peer had, only to ask it to take a token | 93,000 | 26 |
| Of results that it lacked. Each result is copied about six times | 129,000 | 102 |
| Of raw data that it lacked | 85,000 | 19 |

| change | reference, MB | what it costs |
| --- | --- | --- |
| A frame's length takes one byte, mostly, and not four (97ada6a) | 267 to 258 | Nothing |
| A peer that has the pack is *entrusted* with it, and gets no manifest (98550b7) | manifests 145 to 126 | If it has evicted the pack since, that waits for the next status |
| A manifest travels as a *brief*, without its items' own hashes (298c296) | manifests 126 to 89 | Wrong bytes that pass an item's two bytes, once in 65,536, cost the whole pack again |

The last row also holds a change of hauling that sent 4% less payload.

**Briefs** were refused above, because a fetch checks item by item. Two bytes of each hash still tell where wrong bytes
lie, and 16 bytes over all the hashes tell whether there are any. The receiver keeps both in the place of each hash until
the pack is whole, so no record changed. They uncovered a fault in the codec: a session's first hash could not be that of
a void input, which an item's own hash had always preceded.

**Counting less was tried against real processes, and refused.** The simulator charges each message a TLS record, which
looked like a tenth too much. But 18 real processes sent 8.7 MB in a scenario that it put at 6.5 MB. So the model follows
only the real change of framing.

### Processor time

The profile stayed flat with inlined frames told apart: the largest line was 3%, and was the probe of hash tables. Each
figure is the sum of four runs of the reference, with all programs side by side on each of four 8-core hosts. Single runs
differed by up to a fifth. All but 3942560 were built for profiling, which is slower.

| program | seconds |
| --- | --- |
| 3942560 | 310 |
| 70231b3 | 342 |
| With one copy of each recurring cell, an eight-way search of runs, and one copy of alike shards in the watch | 342 |
| With those, stretches played depth first, and short facts and a session's ids in fewer allocations | 318 to 323 |
| f1b9f72, which also has the rows below and the changes of prices and hauling up to it | 290 |

The guess was that recurring cells and the search would give a tenth, since they spare misses of the cache. The search fell
from 3.4 to 2.7% of the profile, and the whole did not move. Those two rows' changes leave the hash of every step as it was.

| change | share of the reference's profile |
| --- | --- |
| A popular pack's readers are counted only once the peer is known to lack it | 1.9 to 0.3% |
| The holders of packs that no longer travel are forgotten once a quarter more have come | 1.1 to 0.2% |
| A task's block is found among the blocks' ends | 1.0 to 0.6% |
| Two empty versions of a kind are compared without `memcmp`, which is slow on their dangling pointers | 1.4% before, and not measured after |
| Not kept: no search for tasks to claim for 23 minutes after the policy passed 16 over | 8.6 to 5.9% |

The last cost up to 0.08 points on time in three of four regimes, with three seeds each, so it was left out.

On real processes the core is not the cost. With 18 of them, the thread that runs the node had 13% of all processor time, and
the kernel had 59%, mostly for syncs, for waking threads and for starting tasks.

### Memory at a rejoin

Of the 66 MB of a `stragglers` rejoin, 23 are the mapped program, 15 are runs and 14 were cells.

| change | peak of a build for profiling, MB |
| --- | --- |
| Before | 63.4 |
| One copy of each closed cell, and 32 bytes less in every cell | 62.1. The node that is ahead fell by 5, and the other then set the peak |
| A shard that arrives whole is kept, and not copied | 57.6 |

A release build of 298c296 peaks at 58.5 MB with 63 nodes, and at 60.8 MB with 1,000.

### A long mission with tight disks

This is 18 nodes for ten sols, with contacts six times as often, and 8 GB on rovers that make 2 GB a sol.

| | 3942560 | 98550b7, before briefs |
| --- | --- | --- |
| Metadata a task | 7.7 kB | 3.9 kB |
| A contact's first exchange in sols 1, 5 and 10, on average | 4.2, 4.8, 4.0 kB | 3.9, 4.2, 3.7 kB |
| Processor time | 108 s | 106 s |

So a contact does not grow with what is stored. Handshakes and heartbeats are 43% of the bytes, and choosing what a peer gets
is 15% of the time, as on the reference.

### Where it stands

| | 3942560 | now | aim |
| --- | --- | --- | --- |
| Metadata a task, reference, seeds 1 to 6 (f1b9f72) | 1,889 B | 1,022 B, from 971 to 1,062 | 1,000 B |
| Metadata a task, dense (298c296) | 6,291 B | 2,820 B | a third |
| Processor time, reference | 310 s in four runs | 290 s | half |
| Processor time, dense, one pair (298c296) | 309 s | 231 s | a quarter |
| 1,000 connected nodes on 32 idle cores (298c296) | | 11 of 37 hours in 13 minutes, and stopped | 20 minutes |

The thousand nodes kept only 4.2 cores busy. By the contacts alone the critical path of their first eight hours is one part in
6.2, and meeting every four hours instead of every hour would make it 6.3. So only playing one group on several threads would
meet that aim.

## Checking a change

`sim --step-hash` hashes every write and effect of every node, so a refactoring can show that it changed
nothing. `Node::check_invariants` recounts the shelf, the agenda, the custody counters and the ledger's
order of changes. Scripted tests and the swarm run it after one step in 32, since a counter that has slipped
stays wrong. It found nothing in the first 360 seeds.
