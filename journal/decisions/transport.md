# Transport, discovery and link rates

## Link rates

The survey's requirements give no link rates, so the project states its own.

| Assumption | Why |
| --- | --- |
| Surface links run at 2 to 40 Mbit/s | Two extra copies of 8 GB a day take 1.5 Mbit/s a rover around the clock, and a rover is in contact only part of the time. |
| Token state must agree at 250 kbit/s | That is the rate of Ingenuity's radio. Mars relay radios reach about 2 Mbit/s. |
| Wall clocks may be wrong by any amount | Ingenuity's was reset by a flat battery. So certificates are judged at a fixed time, and end only by revocation. |
| A rover's process gets 64 MB | Perseverance has 256 MB in all. |

The mission figures come from the study made before the build, and were not checked again.

## TCP or QUIC

Measured on prototypes before the build:

| Through a relay | rustls over TCP | quinn |
| --- | --- | --- |
| CPU | a seventh | 1 |
| Share of a contact used at 300 times real time | 97% | 85 to 91% |

QUIC's timers run in real time, so a rehearsal would have measured the wrong system. We chose TCP.

On one connection with a priority queue, an urgent message waited 15 s behind bulk data at
2 Mbit/s. A 16 kB credit window cut that to 55 ms, but the window has to grow with the rate. We use
two connections instead. That needs no window, and lets the emulator tell dataset bytes from the
rest without keys. It costs a second handshake in each contact: the simulator charges 24 MB for all
handshakes in the reference scenario, of 1,031 MB of metadata.

A TLS record can be read only when it is whole. At `data_scale` 1,000, a full record stands for
16 MB, or 65 s at 2 Mbit/s, and a cut would waste half of that on average. Records therefore shrink
with the scale, to 1,000 bytes. Contacts of 100 s or less are then 98% full at the median.

`ring` supplies the cryptography. rustls now marks that provider as deprecated, because it has no
post-quantum key exchange. We kept it: the hybrid exchange would add about 2 kB to each handshake.

## Discovery

A node may not see the trace, and a contact of 90 s lasts 0.45 real seconds at `time_scale` 200.
These options were weighed by arithmetic, and only the last two were built.

| Option | Verdict |
| --- | --- |
| Dial every peer through a port of the emulator for each pair | 1,000 nodes make 499,500 pairs, and there are 28,000 ports. |
| Leave a call waiting for every peer | A million sockets, against 20,000 files a process. |
| Dial only when the forecast says | The forecast can be wrong or absent. |
| Dial a list of addresses | Right for small fleets on ordinary networks. Kept. |
| Attach to a radio that offers a call when it has a carrier | One idle socket a node, and it is what a modem knows. Kept. |

Both feed the same session code. With the radio a session is up 1.3 mission seconds into a contact
at the median, and none of 1,759 contacts was missed ([figures](../runs/past-runs-for-speed.md#the-emulator)).

## Noticing the end

Eight missed beats of 3 mission seconds would be 0.12 real seconds at `time_scale` 200, which a busy
host can exceed. So a beat is at least 60 ms, and at that scale a dead link looks alive for about
100 mission seconds, against 25 in real time. No link was dropped early in the measured runs. The
floor was not tuned.

## What is not done

- A replaced key is revoked by a file, which does not travel over the links. Only retirements do.
- The emulator models loss as stalls and a lower rate, with no congestion control.
- Delays of 20 minutes work only through a radio, and opening a contact takes five round trips.
