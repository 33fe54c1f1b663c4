# Overtaking, and not waiting for a chosen peer

## The problem

A peer fetched packs in order. Ten urgent results waited 7,408 simulated seconds behind a 2 GB item. A window of 40 MB was
more than a short contact carries, so its first choices were its only ones.

A second copy went to one peer, and no other was asked while it was on its way. With that peer frozen, a put on real processes took 26 s.

## Overtaking

These were weighed by argument. Only the last was built.

- **Split large items over several packs.** Copy tokens go by the pack, so an item could then be half saved.
- **Cancel the large fetch, and consign it again afterwards.** That costs a manifest and two round trips each time, which a far link does not have.
- **Give each fetch a rank.** The sender serves the lowest, a chunk at a time.

Ranks alone would not do on real links, because socket buffers can hold megabytes: minutes at 250 kbit/s, or a whole scaled item
in a rehearsal. So the receiver confirms chunks, and the sender keeps only about two seconds' worth on their way. On real processes at time
scale 100, the ten results were then accepted after a median of 40 s at data scale 20, and 105 s at data scale 1,000, where the smallest window stands for 16 MB.

Since an urgent pack no longer waits for the window, the window only has to keep the link busy. It is ten seconds at the measured
rate, or twice the quickest receipt's time, and one pack more. That also replaces the rule in [slow receipts](../bugs/slow-receipts.md), whose test still passes.

## Not waiting

Sending every second copy to two peers would add about 0.8 times the raw data to the links. A fixed timeout would be wrong at either end of a range
of rates that spans 160 times. So a pack is left to one peer for four times as long as the other would need, and a second more. The waste is then
bounded by what the slow link carried, and the delay by a small factor of the best. The same rule lets a quick peer take over a fetch from a
slow one, from the byte at which that stopped.

The put beside a frozen peer now takes 1.2 s on real processes. In the simulated reference survey, payload went from 4.84 to 4.80 times the raw data, so
the second sends cost nothing that shows.

## What it broke

A lander and an archive that refill a wiped archive can work through their stowed packs in different orders. Each then woke the other's packs by consigning them,
and a test found 35,000 items in memory where 25,000 are allowed. A node whose repairs are waiting for memory now puts such a consignment off.

A pack that was put off was tried again at every status. Under `flood`, one case of the swarm spent most of its messages on that. The pause now doubles.
