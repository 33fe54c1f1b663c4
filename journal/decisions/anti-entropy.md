# Anti-entropy: agreeing on millions of tokens in one contact

## The problem

A rover that was away for 30 hours may be millions of token changes behind, and 60 s carry 1.9 MB
at 250 kbit/s. The targets, for 5 million changes of 6 million at 63 nodes, were 150 kB for `lots`,
850 kB for `stragglers` and 10 MB for `random`, with 64 MB of memory for the first two.
[Past runs](../runs/past-runs-for-speed.md#rejoins) has later figures.

## Methods

Measured on prototypes before the build, in MB, for entries with no leases:

| Method | lots | stragglers | random |
| --- | --- | --- | --- |
| A version vector an entry, 8 bytes a node (arithmetic) | 3,168 | 3,168 | 3,168 |
| Rateless IBLT | 447 | | 447 |
| negentropy, ids only | 183 | | 217 |
| A log for each author, in rows, with zstd | 5.45 | 8.74 | 26.1 |
| Roaring bitmaps, with zstd | 0.258 | 1.62 | 12.8 |
| A log for each author, in columns, with zstd | 0.154 | 0.87 | 6.76 |
| The whole state as run lengths, with zstd | 0.085 | 0.65 | 7.7 |
| Changes as run lengths, with zstd | 0.074 | 0.64 | 6.53 |

Set reconciliation pays for each differing entry, and here most entries differ. Sending the whole
state as runs costs little more than sending only changes. It also needs no log, and a log goes
wrong when a node comes back on an old disk. So the unit is a whole shard, and a cursor only says
which shards to look at. Cursors are kept in memory and name the peer's start.

## The exchange

In the first version both nodes listed their digests, and the lower-numbered one sent its state for
each shard that differed. It was replaced before it was measured, on arithmetic: two lists of 2,930
batches are 47 kB of digests, and a stale node would send about as much state as it needs to
receive. Now one node lists, with a measure of progress beside each digest, and the side with more
progress sends. The price is half a round trip.

Plans' definitions can be 128 MB, so large ones are pulled through a window of eight parts. At
first all were pulled. The demo then hung: a rover was cut off after it got its tokens and before it
got the plan. Now up to 32 kB goes with the tokens.

## The encoding

The ledger's types changed often, so the format had to follow from `derive`. It is a serde format
that puts each field in a column, and only the runs are packed by hand. These are the bytes of sync
messages at 63 nodes, in kB, measured between two ledgers in one process:

| Step | lots | stragglers | random |
| --- | --- | --- | --- |
| Columns, ids and cells once a message, a byte a run, zstd level 1 | 133 | 817 | 6,204 |
| 6-byte digests; a number predicted from the last one after the same id | 130 | 917 | 6,190 |
| The same, for each id and field; an id predicted from the node before it first | 119 | 755 | 6,168 |

The second step was a wrong guess. A token's hop count and a lease's end both follow the issuer's
id, so each spoiled the other's prediction.

Messages under 1 kB skip the columns and zstd. That threshold was not tuned. An adaptive range coder
was not built: the two columns of run codes, which are two thirds of `stragglers`, compress to
within 5% of their order-0 entropy.

## What the real processes added

| Found in `corvid bench rejoin` | Cause | Change | After |
| --- | --- | --- | --- |
| `lots` sent 153 kB, of which sync was 119 | Both rovers asked for the inputs of tokens that they held, one of them from stale state | A node asks only after its first sync | 125 kB |
| `stragglers` took 70 MB | The agenda had an entry for each of 95,000 waiting tokens | It keeps ranges | 62 MB |
| `stragglers` took 72 MB | A cell's digest had been moved beside its pointer, which made a run 24 bytes | Moved back | 61 MB |

That last change may cost the simulator time. One small scenario took 20.6 CPU seconds after it and
17.3 before, on a loaded host and with other changes in between.

`random` still takes far more memory, because cells are shared within a message or a stored shard
and not across them. The scheduler moves tokens in lots, and does not produce such state.

## Scoping to a basin

At first every shard reached every node, so a rover of a 1,000-node fleet held sixteen basins'
tokens. Nothing in the fleet file names a basin, so a rover states its scope from whom it has met,
and senders filter by it. Filtering at the receiver was rejected, because landers would send every
rover everything. Simulated, with a tenth of the reference's tasks:

| Scenario | Scoped | On time | Metadata | Simulator's memory | CPU |
| --- | --- | --- | --- | --- | --- |
| 1,000 nodes, first 10 hours | no | 200,943 | 1,266 MB | 4.6 GB | 409 s |
| | yes | 200,833 | 1,258 MB | 3.0 GB | 342 s |
| 252 nodes, 1.5 sols | no | 75,402 | 788 MB | | |
| | yes | 75,402 | 805 MB | | |

The scoped builds also had the 16-byte runs, so not all of the saving is the scope's. We expected
fewer bytes, and were wrong: at 252 nodes, sync is a quarter of the metadata. Clock readings are not
scoped, and cost 102 MB there.

When a wider scope was announced only with the next push, the audit found 105 late agreements: a
rover had been handed a pack, and knew a part of that pack's shard. Announcing at once brought that
to none. A rover can still first hear of a shard from a third node in a contact's last second, so
for scoped rovers alone the audit checks the shards that they knew at its start.

## Scoping landers

Landers still took everything, so at 1,000 nodes each held sixteen basins' tokens. The difficulty is
that what joins two basins must pass through landers that it does not concern.

| Option | Verdict |
| --- | --- |
| The sender passes on a shard that names a node which it does not know | Not built. A team that is cut off at the start is unknown for up to 30 hours, so every plan would qualify |
| The submitter marks a plan as local or wide | Not built. It needs a new stored fact, and says nothing of packs, or of a need that arises later |
| Only landers on the path between two parties take their state | Not built. A lander knows its own distances, and one path is fragile |
| **Each lander has a region, and whatever one finds to leave it floods** | Built. A wrong guess costs bytes, and never a fact |

A region is three lander hops, because rovers on both sides of a border share work. With one hop,
that sharing would by argument flood every plan. Simulated with 252 nodes over 1.5 sols, where a
region is most of the fleet, one run each:

| Landers | On time | Metadata | Simulator's CPU |
| --- | --- | --- | --- |
| take everything | 751,727 | 2,143 MB | 571 s |
| are scoped | 752,260 | 2,018 MB | 507 s |

The second build also stops a node that merely carries another basin's results from taking their
plan, and has a few unrelated commits. With 378 nodes and a tenth of the tasks, a lander ended with
3 to 6 of the 6 plans, and sampled rovers with 1 to 3. The first and last basins' plans cross
everywhere, since the survey's last team meets its first.

The first version withheld distant plans' definitions too. A review found that a lander then
released nothing, as it waits until it can read every plan, and that it no longer refused a plan
that rebinds a distant plan's name. Definitions reach every lander again. One test of the scope
passed with its rule removed, because in a chain of seven landers both ends' regions meet.

## Listing less

A cursor held only while its node's scope stayed as it was. In a large fleet that grew between most
contacts, so they listed every shard: 690 kB a rover at 252 nodes, against 180 at 63. A node now says
what its scope has gained, and is listed that besides what changed. With
[fewer foreign results](../runs/thousand-processes.md#what-a-rover-had-no-use-for), which landed beside it,
the figure is 268 kB. All three are simulated.

A restart still voids every cursor, and a long mission has 370 more shards each sol. Cursors on disk
were rejected for the reason that logs were: they go wrong on an old disk. Instead, up to 256
consecutive folded shards share a line and a digest. If that differs they are all sent, with no second
round to find which, because a folded shard is mostly one run and about the size of its own line. In a
test, 300 folded series take two lines. It was not measured on a long run.

## Fuzzing

Damaged messages that still decoded were fed to real nodes. The usual 100 seeds found nothing, and
deeper runs found two panics: a sum of a peer's load figures that overflowed, and a manifest that
named a task past the end of its plan. Both are fixed.

At seed 170 a node ran a task again and again. [K20](../bugs/k20-rerun-for-ever.md) has the cause.
