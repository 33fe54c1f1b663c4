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

The long contacts are those of [the measurements](../../docs/measurements.md). A cut wastes 100 to 200 kB, which is the message that it interrupts and the next summary. With 63 nodes, 60 s carry about 1.5 million such changes, where the bound is 1.7 million.

**Test.** `a_cut_contact_keeps_what_arrived` in crates/protocol/src/sync/tests.rs already shows that no shard crosses twice.

## Late windows on 63 processes

These are of `corvid run` on the reference scenario with seed 41, at `time_scale` 200, on 32 cores.

| Commit | Other work on the machine | Late windows, of about 2,570 | Time for which a thread waited for a processor in those |
| --- | --- | --- | --- |
| 4180e7a | Two test runs, at a higher priority | 9, of which 3 were excused | 51 to 94 of the 60 s |
| 119945a | None at first, then a load of 110 | 20, all after the load began, of which 3 were excused | 40 to 68 s |
| 86a5acd | A load of 14 to 35, at a lower priority | None | |

So the host was the cause of those.

## One late window in simulation

The [thirty-sol run](k1-second-copies-crowd-out-raw-data.md) of seed 41 at 119945a had one late contact of 93,689, at 1,950,126 s, between `rover-22` and `rover-25`. It concerned eight tasks.
The link had 20 Mbit/s and no host was in the way, so that is a fault of the node or of the check.

A replay that printed both cells took 45 minutes. Both rovers had the tasks as accepted, with the same run. Only `rover-25` had the note that a duplicate run gave the same bytes, and it never sent that.
A second batch differed in the same way.

**Cause.** Abridging drops such notes. A rover is level with a peer, abridges the batch, and later recalls the detail from a third node that lacks the note. The peer takes the note for known, and never sends it.
A test shows that this happens. That it is what happened in that run is inferred: the thirty sols were not played again.

**Fix.** The recalled detail is a change, so the rover sends it at the next contact. A peer that sees in it less than the rover has had from it counts those tasks as changed (`Ledger::renew_forgotten`), and pushes them.

**The option that lost.** Forgetting whom it was level with at each recall would cost a rover a listing of every shard with every peer.

**Test.** `detail_that_comes_back_from_one_peer_is_completed_by_another_that_was_level` in crates/protocol/src/sync/tests.rs failed before.

**Cost.** One more lookup for each accepted lot that a peer sends. The note follows with the next push, and not in the opening.
