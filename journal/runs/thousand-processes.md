# A thousand processes on one machine

## The problem

The wide survey is 1,000 nodes and 3.17 million tasks at `time_scale` 50, and one late agreement
fails it. An extrapolation from 63 nodes had said 9 cores and 45 GB of disk. Both were wrong. Played
at that time scale, the release used 1.7 cores for 63 nodes and left 4.1 GB, which makes 27 of the
32 cores and 65 GB. [Past runs](past-runs-at-scale.md) has later figures.

## What broke, and what was done

| Found | Cause | Change | After |
| --- | --- | --- | --- |
| On a busy host, the last node came up 3,988 mission seconds late | Each was forked from an 800 MB harness that held the auditor, and then read a forecast of 88,450 contacts | The auditor is built after the run, and the time before the start grows with the forecast | A 44 MB harness, and 27 s |
| A rover made 11 commits a real second | Every step with a write was committed at once, and so was each sample for the console's history | Steps that nobody waits for share a commit within a second | 6.7 |
| Tasks and their wardens took a quarter of the processor time | Each synthetic task loaded the whole program | The warden forks them | 0.2 cores at 63 nodes, from 0.5 |
| The emulator took 13% | A link at 20 Mbit/s was moved 500 bytes at a time | Turns of a mission second, and whole TLS records | 6% |
| Event logs took 0.6 GB at 63 nodes | A pack's manifest was logged when it was stored, and again when it was saved | The second entry has only the pack's id | Not measured apart |

Letting writes linger had been [tried and removed](../decisions/driver.md) before. That was for 50 ms and tiny
tasks, whose steps nearly all have something to send. Here most steps record a result that nobody
will hear of for 20 mission seconds.

File descriptors and threads were the first suspects, and were never close: 4,500 descriptors in the
harness, and 6 threads a node.

## What did not help

One thread for a rover's links and API, in place of two, gave 2,383 ms of processor time a rover
against 2,284. Another change had stopped writes from lingering in that build, so a small gain may
have been hidden. It was not kept.

## The disk

With 30 to 300 writers, the machine's disk gave 10,000 to 15,600 fsyncs a second. A thousand rovers
at 6.7 commits of one or two fsyncs ask about that much. The run's files also did not fit the free
space. So the first 4 hours were played on tmpfs, where an fsync costs nothing. They used 16.5 cores,
and none of 1,357 windows was late. The 63-node run of the release was on the disk, and was clean.

## The full run, and a wrong call

By extrapolation from 252 nodes, files and processes together would have taken 116 of the 125 GB. So
the 48 landers' data, 23 GB, went on the disk, on the guess that a thousand fsyncs a second would be
no trouble. That was tried only with 3 landers for 45 mission minutes.

The run had 98.5% of the ceiling on time, and failed its audit by one window of 12,478. Eleven were
late, each with a lander, and ten had a stall long enough to excuse them. The other's was 59.8 s.

| logged stalls | of 0.6 real s or more | of 1.2 s or more, which is the mission's minute | longest |
| --- | --- | --- | --- |
| 48 landers, on the disk | 4,601 | 3,295 | 5.8 s |
| 952 rovers, on tmpfs | 0 | 0 | 0.23 s |

The disk took up to 15,600 writes a second, which is all that it can, and another fleet was using it too.
The rule for an excuse was left as it is.

A node does not seem to ask much more of its disk than it must. At 63 nodes on that disk, a lander's
writer was traced for 100 real seconds of the busy hours. It made 4,303 syncs, which took 3.2 s. Giving
back room, the other suspect, was 12 calls and 1 ms.

## What the files are

The release at 63 nodes, and then 252 nodes with the changes below, in MB on tmpfs:

| nodes | packs' bytes | databases | their logs | reserves | event logs | all |
| --- | --: | --: | --: | --: | --: | --: |
| 63 | 2,816 | 493 | 144 | 82 | 336 | 3,943 |
| 252 | 12,275 | 1,668 | 592 | 328 | 1,420 | 16,589 |

The audit's logs and the stores' overhead were the suspects, and are under a third. Most is the mission's
own data at `data_scale` 1,000: on the landers, and cached on rovers that have room for it. Deleting
small results frees little of it, since only whole blocks can be given back. A larger `--data-scale`
would shrink it, but would be another scenario. What the full run needed was the machine to itself, and
smaller processes.

## What a rover had no use for

A rover's processor time was flat, but its metadata at 1,000 nodes was 1.73 times that at 63, and its
records 1.65 times. The first guess was that the 63-node draw was just kinder. It was not: three
other draws have 9.1 to 9.6 MB a rover in `sim`, and that one 9.3.

So every message to or from a rover was counted by kind, and every manifest by why it was sent and whose
it was. Simulated, in kB a rover, with the 63 nodes before any change:

| | 63 nodes | 252, before | 252, after | 1,000, after |
| --- | --: | --: | --: | --: |
| manifests of awaited results, of its own basin | 3,225 | 3,501 | 3,474 | 3,251 |
| the same, of other basins | 0 | 1,149 | 274 | 389 |
| facts and comparisons | 1,493 | 2,472 | 2,045 | 2,026 |
| listings | 180 | 690 | 268 | 264 |
| offers and receipts | 272 | 498 | 346 | 368 |
| clocks | 176 | 504 | 447 | 530 |
| all metadata | 9,312 | 13,085 | 10,920 | 10,758 |
| `on_time` | 164,702 | 753,165 | 752,966 | 3,020,588 |

Results that had waited two hours went to every peer, and so did any for which a rover knew no route. A
result for a cut-off rover thus walked from basin to basin. Each one also drew its maker into the
carrier's scope, with that node's copy tokens and clock, and each such growth made the next contacts
[list every shard](../decisions/anti-entropy.md#listing-less).

| Who still gets a waiting result | Verdict |
| --- | --- |
| Peers within some delay of the sender's own | Not built. The result would walk outwards one step at a time |
| Rovers that have its plan | Not built. Border landers share work, and a rover takes any plan that a neighbour holds a token of |
| Nodes within two hops of its maker | Not built. It would change fleets of one basin too |
| **Rovers that meet its maker, a destination or a witness, and landers that have its plan** | Built. Others get it only if they are on the way |

It seems to have a price. With a rover that drives into another basin, `on_time` fell from 153,385 to
153,066, all of it for full links, and a later build had 152,975. Other changes lie between those runs,
and the cause was not traced. With a plan that spans all basins it was the same.

Records and memory had another cause. One rover ended with 26,668 datasets in its store, where its
share of the tasks is 3,300: relayed results stayed until the cache of 30,000 items was full. They now go
once they have arrived and are 4 hours old. That figure was not tuned. In four draws of 63 nodes it cost
86, 0, 13 and 71 of 200,010 tasks on time.

What still grows with the fleet is the clocks, since every rover hears every lander's, and the
forecast, which takes 4 MB of each node's memory at 1,000 nodes.

## The second full run

With these changes, all files on tmpfs and nothing but two smaller fleets beside it, the run was clean:
none of 12,538 windows was late. The scenario, the audit and its rule for excuses were the same. The
machine had 28 GB to spare at the end. A rover at 1,000 nodes, on real processes:

| | before | after | against 63 nodes, before | after |
| --- | --: | --: | --: | --: |
| metadata on its links | 17.5 MB | 12.3 MB | 1.73 | 1.19 |
| records | 7.6 MB | 3.4 MB | 1.65 | 1.16 |
| the largest one's memory | 63 MB | 49 MB | 1.35 | 1.22 |
| processor time | 22.2 s | 24.5 s | 1.01 | 1.03 |

Some of the memory is owed to giving freed heap pages back, which came in between. Processor time rose by
a tenth at both sizes, and why was not looked into.

## The builds behind the manual's figures

In [Scale](past-runs-at-scale.md), the real runs of 63 and 1,000 nodes are of b7b4b17, and that of 252 nodes is of 46b9cfe.
The simulated fleets are of 116ca2b, and the simulator's speed is of d9800bd.
