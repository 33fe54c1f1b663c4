# Nodes that restart within a few round trips

Three things lasted only as long as a start. By letter, each can take longer than that.

## Terms

In seeds 3000000492, 905 and 944, most nodes restart every two to five hours, and are one to four hops of 24 minutes apart. Fifty to a hundred proposals in a row failed.

A proposer counts only answers from the starts that it asked, so nearly all members must outlive a round trip at once. That rule stays. Without it, nodes that are wiped one after another,
each after the last is repaired, could all answer one stale proposal with empty disks. So only the guesses changed:

| Change, each on top of the last | Seeds that pass |
| --- | --- |
| A further attempt asks the starts last heard of. It used to copy those of the attempt before, which had long ended. A proposer whose starts end twice leaves it to the next | 492 |
| No spare seat goes to a node whose news comes by letter. Even a term that never opened must be ended by its members | 492, 944 |
| Where a member is heard by letter, the turn passes on after four attempts, in place of the rule of two starts. That rule ended at the one steady node, in the farthest corner | All three |

The second change went too far. On the one-way Mars traces, a spare seat on Earth gives the last vote, and without it the median wait rose from 18.0 to 20.9 hours.
So an open term still gains such a member, unless that has been known to restart. All three seeds pass with that.

Also *dropping* a member that is heard by letter was built and lost. Each side of the link then dropped the other's spares, over 400 times in seeds 12 and 134.

**What is left.** If most first witnesses restart more often than a round trip between any two takes, no term opens.
[Later seeds](terms-after-a-calm.md) showed a fault in each of the last two changes.

No rule can end that. Unless two starts are known to have been alive together, each may have answered from an empty disk, with a repair in between. Answering again proves no more, since the disks can be lost again.
The rule could be narrowed: starts that have heard of *each other* were alive together, whomever the proposer asked. That would about halve how long they must last. Answers would have to list what they had heard, and it was not built.

### Answers that a restart replaced

Seed 3000000905 then passed or stalled by chance, with 56 proposals in a row failing. To measure that, its case was run with 16 seeds for the noise and the post. Each cell has the median wait for a result, in the best, the middle and the worst run.

**Cause.** The ledger holds one answer for each node. A member that had answered, and then restarted, answered again, and so replaced the only answer that counted. Every start therefore had to last until the *farthest* answer was in,
about 110 minutes, where starts last about 150. The model check never had this fault, since its proposer keeps the answers that it will use. The node now does the same, so the rule for opening is unchanged.

| Design | Hours | Stalls for 96 hours |
| --- | --- | --: |
| Before, in 15 runs | 11, 33, no end | 4 |
| The node that is nearest to the others outbids a farther proposer, in 18 runs | 11, 12, 75 | 0 |
| **Answers are kept** | 13, 14, 21 | 0 |
| Both, with turns of twelve attempts ([the patch](the-nearest-node-proposes.patch)) | 7, 9, 19 | 0 |

The first guess was the proposer's place, since the first in line stood four hops from the far side. That gained in the middle, and hardly at the worst: even the centre failed 50 times in a row.
On top of the fix it saves a third of the wait, for a byte of each term's id and four tuned constants. That was not worth it.

`an_answer_counts_though_its_node_restarts_before_the_farthest_answer_comes` stages the cause.

## Sweeps

A keeper needed two [sweeps](../decisions/sweeps.md) within one start, and a signer had to pass one on before it restarted. With nightly restarts, released data stayed until its room was needed.

A node now stores the sweeps that it knows, no sooner than the facts that came with them, and a keeper stores the tickets that have yet to pass. A hold voids a stored ticket. The repair of a store drops both.
The model check has starts that resume, and old disks that bring their sweeps back, and loses no hold.

Storing only the keeper's own sweep came first. Its test failed, because Earth restarted between the downlink and the uplink.

## The writer's ledger

Each start sent its whole ledger, since versions end with their start.

| Option | Why not, or why |
| --- | --- |
| Store each shard's version | Every record changes, and an old disk would reuse versions |
| Store the unconfirmed keys at a clean stop | A power cut is no clean stop |
| **Store digests of the shards that the reader has confirmed** | They speak only of the reader, so no state of the writer's disk can make them wrong |

The first edition names the earlier start's edition that it builds on, and a reader that lacks that ignores it. Its next report then has everything sent.
Above 32,768 shards, neighbours share a digest, which keeps the record at about 256 kB. It is not trusted after four sols, since a wiped reader may have no way back.

## Slow seeds

Seeds 3000000029, 229, 709 and 809 have many storms, and hundreds of restarts. Over half of their time went to finding a node's latest start once for each of its clocks.
