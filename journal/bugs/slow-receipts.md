# Why a real run refused raw data

## The problem

Ten sols of 20 rovers on real processes refused 733 of 381,448 raw items, where the simulator refused none. The
host had a load of 30 to 230, and the time scale was 320. The links had carried 9,329 GB, against 9,982 simulated.

## Finding it

One team's links carry little more than it makes, so we first guessed that the emulator lost a few percent of their
rate. But simulating links 5% and 10% slower refused nothing, and still carried 9,850 and 9,699 GB.

The same program and scenario on an idle machine refused nothing either, and carried 9,925 GB, though it failed
on one late agreement. So the host was the
trigger, and the question was what it slowed. Giving the simulator slow disks reproduced the run. A sender keeps
40 MB in flight, which is two packs, and sends the next when a receipt comes. A receipt waits for a commit at each
end, and at 40 Mbit/s the spare pack covers 6.4 s. At time scale 320 that is 20 ms.

## Options

Simulated, on `corvid gen ten --rovers 20 --sols 10 --archives 2 --release-after 5`, with `Options::fsync` and
`Options::gather` set. A sync takes from a fifth of the time given to all of it. The fixed window's rows are
from `f99fd75` to `9a5af18`.

| Sync, step | Fixed window: refused | carried, GB | Following the round trip: refused | carried, GB |
| --- | ---: | ---: | ---: | ---: |
| 10 ms, 10 ms | 0 | 9,981 | | |
| 3 s, 1 s | 0 | 9,552 | | |
| 3 s, 3 s | 0 | 9,251 | | |
| 6 s, 1 s | 3,254 | 8,969 | 0 | 9,550 |
| 12 s, 2 s | 32,682 | 5,924 | 1,811 | 9,082 |

A larger fixed window was not built: a peer fetches in order, so every urgent pack would wait behind it. The window
now grows with the round trip of the last offer, whose answer waits for the same commits: by 40 MB for each 3 s, up
to 160 MB. With syncs of 10 ms, three seeds of the reference basin gave the same tasks on time, waits and
traffic as before.

## What misses

An offer that finds both disks idle is answered at once, and the window then stays small until the next, which can
be ten minutes later. Beyond about 25 s a receipt, the link idles as before.
