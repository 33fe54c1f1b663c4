# A dialled link with delay and real loss

## The problem

Two real nodes dialled each other over a wire that delays and drops packets: 2 Mbit/s, 0.5 s each way, 5% loss, BBR, one contact of 90 s.
Payload filled 13% of it, and 10% at the Moon's delay with no loss. Plain TCP fills 72%. The emulator hid this, since it models loss and tells the node its round trip.

The sender's credit shrinks while a confirmation takes longer than two seconds and two round trips. A dialled link had a round trip of zero, so its credit fell to 16 kB and stayed there.

## Options

The figures are the share of the contact that arrived in order, one for each contact, on a busy host.

| Allowance | 0.5 s and 5% | Mean |
| --- | --- | --: |
| None, as before | 14, 13 | 13% |
| Two round trips of the handshake | 53, 21, 59, 59, 59 | 50% |
| The same, shrinking only after four late confirmations in a row | 59, 52, 58, 52, 60 | 56% |
| Four round trips | 57, 57, 62, 34, 45 | 51% |
| Fifty, which is no limit | 63, 65, 63, 69, 57 | 63% |
| Eight, in 30 contacts | 12 to 67 | 57% |
| Eight, and a quicker start, in 24 contacts | 26, then 57 to 69 | 62% |

Five contacts cannot tell these rules apart, and I first read the low ones as the credit collapsing. A trace of the sockets showed otherwise.
With eight round trips the sender's socket held unsent bytes in every sample of three slow contacts. BBR had left its start-up after a few early losses, at 0.2 to 0.8 Mbit/s, and then gained a quarter every eight round trips.
That happens in about one contact of ten, and is the kernel's doing.

The round trip is the time that TLS took, on the quicker of the two channels. Both ends see it. Taking the quickest confirmation instead was not built:
at 250 kbit/s the first one takes eight seconds of mere sending, and the queue would stay that long. A slow handshake only widens the credit, and never makes a link far.

## The start

With the credit out of the way, eight round trips passed before the first byte. Two changes gained the last five points together:

- The two channels connected one after the other. They now connect at once.
- Both nodes dial, and the lower-numbered one's call replaced a working session, in one trace after five seconds. A caller now gives up just before its greeting if it has a session by then.
  It may not give up later, since the peer may already have dropped the old session for it.

## What it costs, and what is left

An urgent pack may wait eight round trips behind bytes that are already in the socket. At 20 ms that is a third of a second more, and at the Moon's delay 21 s.

| 2 Mbit/s unless said, before the quicker start | Before | After |
| --- | --: | --: |
| 20 ms | 93% | 94% |
| 0.5 s | 68% | 74% |
| 1.3 s | 10% | 47% |
| 2 s | 9% | 32% |
| 250 kbit/s, 0.5 s and 5% | 72% | 70% |

At 1.3 s, 20 s go to the opening and 25 s to slow start, and BBR then idles for two round trips in every 15 s to probe the delay.
Only a sender that is told the link's rate avoids that, as the datagrams of letters are.
