# An idle node

An idle rover woke 20 times a second with two links, and 68 times while it dialled 62 absent peers. The target was under 2, and is met only without links.
`strace` showed the causes: the writer and the tidier twice a second each, the look at the fleet file and the engine once, and a timer for each peer.

Each figure is one minute of the time slices in `/proc/PID/task/*/schedstat`, which count pre-emptions too, on 32 cores at a load of 50 to 100.
The first row is a release build, and the others are in the test profile.

| Step | Linked to 2 | Alone of 63 |
| --- | --- | --- |
| Before | 20.0 a second, 1.16 ms of CPU | 67.7, 11.4 ms |
| The daemon's looks rest in a lull. Links share one tick, and one task dials all peers | 3.3, 0.21 ms | 7.1, 2.9 ms |
| Heartbeats join the tick, and resting looks share one moment. The dialler has a thread of its own | 2.7, 0.20 ms | 2.4, 2.6 ms |
| The tick is a `timerfd` (a release build; four runs and three) | 1.7 to 2.8, 0.15 to 0.18 ms | 1.4 to 1.7, 3.0 ms |

A peer is tried every 1.5 seconds, which was the mean before. Backing off was not tried, since it would notice contacts later.

**A wrong guess:** that one task means one wakeup. While one thread of the runtime dials, the other waits in `epoll`, and each refusal wakes it.

**What is left.** Tokio's timer wheel wakes twice for each timer, so the `timerfd` took the dialler from 90 sleeps a minute to 40. With links its gain is
within the noise: two sessions that are due together still wake the second thread. One task that beats for all sessions was not built.

**The cost.** In a lull, a file that is copied in by hand or a disk that others fill is noticed in 30 seconds, and not in one.
The book's index is checked by turns of the writer, so that goes 60 times slower in a lull. Radios and letters were not measured.
