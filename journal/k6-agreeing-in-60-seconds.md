# K6: promise 5 under load, and with random changes

**Found by** scaled runs on 8 cores, where 4 of 7 had late windows, and by `corvid bench rejoin`. Nothing was changed for it. All figures are of real processes, on 32 cores that other work kept at a load of 20 to 150.

**In real time, under load.** No window was late.

| run at `time_scale` 1 | load | agreement |
| --- | --- | --- |
| `corvid run`: 8 nodes for 700 s, with 51 contacts of 90 s at 250 kbit/s | 198,000 tasks, which is more than the slots can do, and more raw data than the links carry | 51 of 51 windows in time, none excused |
| `corvid check-history run --seconds 900 --time-scale 1 --seed 6`: 12 nodes | 14,174 calls, and 28 faults | 290,086 cases, no violation of this or any other promise |

The late windows of the scaled runs were not traced, and no run had 63 processes. At `time_scale` 200 a window is 0.3 s, so the host is the likely cause, but these runs do not prove it.

**Random changes cannot fit.** Sixty seconds at 250 kbit/s carry 1.875 MB. In the pattern `random`, 5 million of 6 million tokens change, each to one of four phases on any node. Saying which changed takes 0.65 bits a token, and saying how takes log2(4 x nodes) bits a change. No encoding can send less.

**Several contacts finish the job.** The benchmark's loop was changed, for this run only, to repeat its contact of 90 s at 250 kbit/s with cuts of 20 s between. In the end both nodes listed every change.

| nodes | least possible | sent in one long contact | sent in short ones | contacts needed | least possible |
| --: | --: | --: | --: | --- | --- |
| 63 | 5.47 MB | 6.18 MB | 6.39 MB | 2, and 26 s of a third | 175 s |
| 1,000 | 7.97 MB | 9.69 MB | 10.25 MB | 3, and 60 s of a fourth | 255 s |

The long contacts are those of [the measurements](../docs/measurements.md#agreeing-after-a-long-absence). A cut wastes 100 to 200 kB, which is the message that it interrupts and the next summary. With 63 nodes, 60 s carry about 1.5 million such changes, where the bound is 1.7 million.

**Test.** `a_cut_contact_keeps_what_arrived` in crates/core/src/sync/tests.rs already shows that no shard crosses twice.
