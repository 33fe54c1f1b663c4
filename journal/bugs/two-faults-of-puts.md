# A slow refusal, and a disk over its `storage`

Testers that are models reported both as worse than in 0.4.0.

## A file that cannot fit

A put reads a file twice, and sends it the second time. So a refusal of 40 GB took 85 s. 0.4.0 took 22 s, since it sent until the room ran out.

| Option | Verdict |
| --- | --- |
| Send on the first reading | That only gives the 22 s back. |
| `Content-Length` | The node would take the last byte for the end, before the client has compared its readings. |
| **A header with the least size** | Chosen. The first reading ends at the answer. The tests put a sparse file of 8 TiB. |

Python still packs a folder before it sends anything.

## 148% of `storage`

The node counts a deleted pack's room as free at once, but the file system got it back only after two timers of half a second. Transfers and puts filled it meanwhile.
Now the writer gives room back before it releases a step, if that is over 2% of `storage`.

**The report's comparison was wrong.** It came from about twenty scans a run, and 0.4.0's 110% was luck. These are from one run each of the same load for 70 s, on six nodes of 16 to 32 MB, sampled every 10 ms:

| | Fullest | Times over 106% |
| --- | --: | --: |
| 0.4.0 | 158% | 17 |
| Before | 169% | 24 |
| After | at most 106% | 0 |

**Cost.** A commit waits for the holes after a large deletion, which on a rover of 64 GB is one of 1.3 GB within a second. That was not timed.
