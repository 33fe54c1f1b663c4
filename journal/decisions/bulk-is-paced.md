# Bulk is paced, so that tokens overtake it

## The problem

A session is one ordered queue, and the codec's state spans its messages. Whatever a node handed to it stood before every later token.
At 250 kbit/s, [a wiped rover's names](../bugs/wiped-rovers-names-block-tokens.md) held a cancel up for 197 s, and [one result's manifest](../bugs/wide-result-blocks-tokens.md) for 102 s. Promise 5 allows 60.

## The options

| Option | Verdict |
| --- | --- |
| A second queue with a lower priority | Not built. It needs a second codec, and releases would overtake the pins that they must follow |
| Pull rolls, pins and seals, as parts of plans are | Not built. These shards change, so each needs a digest, and each new large kind needs its own case |
| **Keep the order of all but tokens, and send it a window at a time** | Built, in `sync/pacing`. The sender pings after each parcel's worth, and keeps two on their way |

Only announcements of holds, headers, small definitions, and run and copy tokens overtake. Those are what a first exchange sends first. So the peer gets facts in no order
that a cut and a new contact could not bring, and no rule elsewhere had to change. Releases, terms, sweeps and the word that the peer is level all keep their place behind the bulk.

A long manifest goes two pieces at a time, and the peer answers each. We first meant to use an offer as that answer, with no new message. But offers may overtake messages that wait for the disk, so its answer could be stale.

## The cost

A ping and its answer for each 160 kB of bulk. Bulk moves at most 320 kB a round trip. Far links are not paced, since a round trip there can be most of a contact.
Bulk that has changed on both sides [crosses both ways](../bugs/compared-bulk-blocks-tokens.md).
A long manifest is encoded again for each piece or two.

## What came later

New plans [are paced too](../bugs/plans-in-a-row-block-tokens.md), and a long first exchange is [sifted](a-backlog-is-sifted.md).

Requests, retirements and standing orders still wait behind bulk. By reading, that breaks no promise. None is a token, and the node that is given a standing order writes it into the tokens of the repeats that it knows.
