# What delay a link can bear

The first simulation on the CCSDS Mars traces submitted its plans on Earth. It accepted 0 of 5,000
tasks, with a clean audit, a ceiling of 5,000 and no word on why. Two simulated nodes with a 600 s
delay gave the cause: a 4 MB item needed a contact of 18 delays, and the longest Earth pass is 12.

## A wrong conclusion

This was first left as a limit, on the reasoning that TLS and reconciliation alone take ten delays, so
that only a transport with no handshake could help. That added up steps which need not wait for each
other. It also trusted the simulator, which charged 7 delays for a handshake that takes 4 through a
radio: it counted TCP's round trip, and one delay twice. Real processes needed 16.

## What was cut

| Step | Before | Now |
| --- | --- | --- |
| TLS and greetings | 4 delays | the same |
| `Hello`, then `Open` | one after the other | together, on every link |
| The peer's load, an offer and its answer | after the ledgers are level | on a far link, while they are being levelled |
| The consignment | after that answer | right behind this node's token state |
| The request, and the bytes | 2 delays | the same |

The least contact in which a 4 MB item crosses at a delay of 600 s, in delays:

| From the node with the | Before, real | Now, real | Now, simulated |
| --- | --: | --: | --: |
| lower number | 15 | 9 | 10 |
| higher number | 16 | 10 | 11 |

The simulator starts both ends at once, while a real answerer is ready one delay before its caller.
With the trace's own delays, a plan from Earth went from 0 to 5,000 tasks accepted (simulated).

A receiver still has the sender's token state before any consignment, so it knows of releases. Tasks
are still shared only between level ledgers. What is lost is that one of the two picks its first packs
before it has the other's news, and may send some that no longer need to travel. That could waste a
whole 90-second contact, so near links keep the old order.

The first build needed two more delays one way. The periodic chores made the sender forget that the peer
lacked a pack, and ask again. On a far link it now remembers.

## Not built

- **Bytes sent unasked** would save 2 delays, but need room that the receiver has not granted, and
  lose resuming.
- **TLS resumption with early data** would save up to 3, but early data can be replayed.

Together they might reach 5 or 6 delays. That would add at most 20 of the trace's 112 short passes:
the other 92 last under 5 delays. Those need a transport with no session, such as the Bundle Protocol.
