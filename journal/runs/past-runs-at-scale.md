# Past runs at scale

These figures stood in the manual at 70231b3. All are of "the previous release", which is 3942560 or a build shortly before it.
[The measurements](../../docs/measurements.md) have the current figures.

Each fleet has three landers for every 60 rovers. Each basin has one plan and loses one rover, and
the run lasts 1.5 sols. `corvid gen` makes scenarios of this shape. The tables' are other draws of
it, so their counts differ.

## On real processes

```sh
corvid gen wide --rovers 952 --sols 1
corvid run wide/scenario.toml --time-scale 50 --dir /dev/shm/wide --report wide.json
```

Each column is one run of 45 minutes, on a virtual machine with 32 AMD EPYC cores and 125 GB. A
node's figures are the report's `by_role` and `max_rss_bytes`, for the whole run and without tasks.

| nodes | 63 | 252 | 1,000 | 1,000 against 63 |
| --- | --: | --: | --: | --: |
| tasks | 200,010 | 800,040 | 3,173,470 | |
| `on_time` | 164,632 | 753,063 | 3,019,568 | |
| as a share of the ceiling | 99.2% | 99.8% | 98.6% | |
| audit | clean | clean | clean | |
| agreement windows checked | all 4,341 | 9,943 of 19,887 | 12,538 of 75,233 | |
| late, excused or not | 0 | 0 | 0 | |
| largest rover | 40 MB | 44 MB | 49 MB | 1.22 |
| a rover's mean peak memory | 35 MB | 38 MB | 42 MB | 1.21 |
| a rover's processor time | 23.8 s | 27.6 s | 24.5 s | 1.03 |
| metadata on a rover's links, both ways | 10.3 MB | 12.2 MB | 12.3 MB | 1.19 |
| a rover's records on disk | 2.9 MB | 3.4 MB | 3.4 MB | 1.16 |
| largest lander | 84 MB | 97 MB | 107 MB | 1.28 |
| a lander's processor time | 107 s | 124 s | 114 s | 1.06 |
| metadata on a lander's links | 76 MB | 88 MB | 93 MB | 1.23 |
| the run's files | 4.2 GB | 18 GB | 72 GB | |

The first and third columns ran side by side. The second is of another build. It shared the host with
a compiler, and its last 12 minutes with the other two. The third used about 20 cores at its peak, and
its audit took 2.5 minutes.

[The history check](../../crates/history/README.md) has a run of 1,000 nodes on separate machines.

### Limits

- **All files were on tmpfs, where an fsync costs nothing.** A thousand nodes would ask one disk for about
  11,000 fsyncs a second. Even the 48 landers alone are
  [too many for this machine's disk](thousand-processes.md#the-full-run-and-a-wrong-call): agreement then fails.
- The run of 1,000 nodes needs about 100 GB of memory with its files. Three quarters of those are packs,
  which a larger `--data-scale` shrinks.
- It needs idle processors too. At `--time-scale 100` and a load of up to 130, 252 nodes had 433 late
  windows, and 162 were not excused.
- Every node holds the whole forecast, which is 4 MB at 1,000 nodes, and every rover hears every
  lander's clock.

## Simulated

```sh
corvid sim wide/scenario.toml --report wide.json
```

The same 1,000 nodes have 3,020,783 tasks on time, which is 98.7% of the ceiling, and a clean audit.
That takes 220 s, 2,799 s of processor time and 12 GB. It is one run on the same machine,
with nothing else running.

Two more cases have 252 nodes (`corvid gen OUT --rovers 240 --groups 40 --sols 1`):

| case | option | `on_time` | share of the ceiling | audit |
| --- | --- | --- | --- | --- |
| One plan spans all basins | `--spanning-plan` | 153,868 of 159,880 | 100.0% | clean |
| A rover drives into another basin | `--moving-rover` | 152,975 of 159,680 | 99.2% | clean |

## The simulator's speed

`corvid sim` plays groups of nodes that are out of touch with each other side by side. The report is
the same on any number of threads. A fleet that is always connected is one group, and uses one core
besides the audit's.

The reference scenario has 63 nodes and 400,020 tasks over 2.5 sols. On the quiet host:

| `--jobs` | wall time of each run | processor time | memory |
| --- | --- | --- | --- |
| 1 | 124, 125, 126 s | 124 to 126 s | 1.1 GB |
| 2 | 73 s | 139 s | 1.2 GB |
| 4 | 59 s | 148 s | 1.2 GB |
| 32, the default there | 49.5, 50.1, 50.4 s | 137 to 141 s | 1.3 GB |

The runs of the first three rows shared the host with each other and three more. One basin keeps
about three cores busy and four basins about seven, so for many seeds, run several at once with
`--jobs 1`. [The journal](../decisions/simulator-speed.md) has the design and the profile.

## Long missions

These figures are of builds of the previous release, and have not been measured again.
Each is from one run, on a virtual machine with AMD EPYC cores. Such machines differ in speed by up to a
factor of two. The full size is 60 rovers, 3 landers and 2 archives, with 200,000 tasks and 490 GB of raw data a sol. One
rover is destroyed in the first sol.

### Thirty sols at full size, simulated

```sh
corvid gen long --sols 30 --archives 2 --release-after 10
corvid sim long/scenario.toml --report long.json                         # the audit and the rejoins
cargo run --release -p corvid-sim --example growth -- long/scenario.toml  # those, and what nodes keep
```

Each sol's data is released ten sols later. A run takes one to two hours and about 8 GB, and later sols take longer.

| Seed | Audit | On time, of the ceiling | Raw items refused |
| ---: | --- | ---: | ---: |
| 1, the default | clean | 98.1% | 0 of 3,541,807 |
| 7 | clean | 97.9% | **1,562** of 3,542,013 |

**Seed 7 misses the aim of none.** In its first 15 sols, rovers 16 to 20 make 615 GB, and all their contacts with other nodes can carry
586 GB. Their backlog needs two copies, and results share those links.

The rest is of seed 1. A rejoin is the metadata that a contact exchanges until both ends agree:

| Sol | 2 | 5 | 10 | 15 | 20 | 25 | 30 |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Mean, kB | 18.4 | 16.8 | 15.4 | 18.2 | 17.3 | 15.6 | 18.2 |
| Most, kB | 47 | 64 | 58 | 62 | 64 | 51 | 66 |

The next two tables are from `growth`. The store is the size of its encoded records.
The heap is that of the protocol's state, on a node that is started from those records. It leaves out the daemon, for
which see [real processes](#ten-sols-on-real-processes). No node restarts in this run.

The median rover:

| Sol | Heap, MB | Metadata store, kB | Of that, ledger, kB | Ledger records | Stored items | Fleet metadata that sol, MB |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 1 | 5.2 | 1,777 | 98 | 605 | 12,763 | 343 |
| 2 | 8.0 | 2,294 | 164 | 939 | 19,249 | 462 |
| 5 | 10.8 | 3,854 | 288 | 1,126 | 26,600 | 383 |
| 10 | 10.4 | 3,475 | 227 | 1,083 | 25,211 | 434 |
| 15 | 10.0 | 3,232 | 243 | 1,208 | 23,760 | 461 |
| 20 | 10.2 | 3,467 | 263 | 1,138 | 23,369 | 376 |
| 25 | 10.5 | 3,525 | 280 | 1,302 | 24,688 | 427 |
| 30 | 10.2 | 3,387 | 340 | 1,400 | 22,357 | 414 |

From sol 5 on, its heap stays between 9.8 and 11.6 MB, and its store between 3,113 and 4,302 kB.

The largest lander and archive:

| Sol | Lander: items | in memory | heap, MB | data, TB | Archive: items | in memory | heap, MB | data, TB |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 1 | 236,007 | 15,101 | 5 | 0.3 | 241,316 | 5,551 | 3 | 0.4 |
| 2 | 491,261 | 9,354 | 5 | 0.6 | 577,115 | 18,085 | 6 | 0.9 |
| 5 | 1,339,466 | 15,618 | 10 | 1.7 | 1,346,236 | 25,064 | 13 | 2.2 |
| 10 | 2,678,018 | 17,866 | 13 | 3.3 | 3,085,424 | 40,400 | 21 | 5.0 |
| 15 | 2,711,242 | 11,827 | 13 | 3.2 | 3,111,657 | 7,067 | 12 | 4.9 |
| 20 | 2,708,253 | 7,022 | 13 | 3.3 | 3,111,487 | 41,355 | 24 | 5.0 |
| 25 | 2,744,531 | 18,491 | 19 | 3.4 | 3,102,354 | 26,298 | 18 | 5.0 |
| 30 | 2,724,375 | 11,616 | 17 | 3.4 | 3,067,350 | 17,481 | 22 | 4.9 |

At the end of any sol, a lander has at most 31,338 items in memory, and an archive 50,784.

### Ten sols on real processes

```sh
corvid gen ten --rovers 60 --sols 10 --archives 2 --release-after 5
corvid run ten/scenario.toml --dir /dev/shm/ten --report ten.json --time-scale 200 --data-scale 10000
```

That is 65 processes for 78 minutes, on 12 cores of a busy host. The files were on tmpfs, where an fsync costs nothing. At this
time scale the 60 s of promise 5 last 0.3 s, and every second window is checked. With the files on one disk,
[agreement fails](../decisions/stowing.md#ten-sols-on-real-processes) at this scale.

| | Result |
| --- | --- |
| Audit | Clean, exit 0 |
| Late agreements, excused or not | 0 of 17,955 |
| On time | 1,864,897 of 2,000,100 tasks, which is 98.3% of the ceiling |
| Raw items refused | 0 of 1,181,807 |
| Most memory | Rover 50 MB, lander 131 MB, archive 85 MB |

Resident memory in another run of the same scenario. It is the highest of each sol's samples, one a minute, in MB:

| Sol | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| The largest rover | 43 | 49 | 50 | 50 | 51 | 52 | 53 | 55 | 54 | 54 |
| The home lander | 78 | 100 | 113 | 116 | 113 | 119 | 119 | 122 | 119 | 121 |
| The larger archive | 69 | 75 | 74 | 76 | 76 | 77 | 77 | 79 | 81 | 86 |

### Starting an archive

`corvid node` on an archive's folder from such a run, with 1,234,162 stowed items and no event log:

| Database | Until it has started | Most memory |
| --- | ---: | ---: |
| Sound | 7.5 s | 56 MB |
| With one page overwritten | 28.4 s | 98 MB |

## What a release frees

Raw data of different sols seldom shares a pack, but results of different kinds often do. Release a
plan's results together.

Simulated with the previous release, on `corvid gen OUT --rovers 10 --sols 2` with `[[release]]` blocks at 2.2 sols. The counts
are copies on `lander-1` at 2.49 sols. Every audit was clean, and `on_time` did not change.

| Released | Raw items of sol 0 | Meshes | Disk |
| --- | --: | --: | --: |
| nothing | 15,520 | 38,003 | 129 GB |
| the raw data of sol 0 | 3 | 38,005 | 66 GB |
| that and `mesh/`, but no other results | 3 | 24,704 | 63 GB |

## The CCSDS Mars scenario

The figures below are of the previous release. The table is simulated over all 30 days, with one seed.
Every audit was clean, and all 5,000 frames were saved.
Where the delay to Earth is not the trace's, it was replaced in both files.

| Plan submitted on | Delay to Earth | Tasks accepted of 5,000 | Median wait |
| --- | --: | --: | --: |
| Earth, `mrecc` | as in the trace | 5,000 | 15.7 h |
| an orbiter, `mre3` | as in the trace | 5,000 | 18.5 h |
| Earth | 1 s | 5,000 | 8.7 h |
| Earth | 180 s | 5,000 | 9.5 h |
| Earth | 600 s | 5,000 | 12.5 h |
| Earth | 1,400 s | 5,000 | 16.3 h |
| Earth | 1,500 s | 0 | |

The ceiling is 5,000 in every row, because it takes any contact to be usable.

The first three days (`duration = "3d"`) also ran as 12 real processes, with `corvid run`, on a shared
32-core AMD EPYC. The plan was submitted on Earth, with the trace's delays. The ceiling is 539 tasks,
and both audits were clean.

| | Accepted | Median wait |
| --- | --: | --: |
| `run` | 410 | 17.4 h |
| `sim` | 410 | 17.7 h |

## The history check

These runs are of builds of the previous release, so they say nothing of [terms](../../crates/core/README.md#terms) or
[takeover](../../docs/concepts.md#homes). Each was made once, on virtual machines. [The journal](../decisions/history-check.md) has earlier
runs, and their failures.

| run | machines | faults | calls | violations |
| --- | --- | --- | --: | --- |
| `run` | 8 cores of a busy one | 14 kills, 13 pauses, 13 cuts, 6 clock jumps, 6 losses of a disk, 1 node destroyed | 56,730 | none |
| `run --seconds 1080 --seed 2` | 10 cores of the same | 57 kills, 46 pauses, 47 cuts, 27 clock jumps, 22 losses, 1 node destroyed | 219,029 | none |
| `drive --seconds 600`, 12 nodes | 12 of one core, and 2 cores for the clients | 11 power cuts that drop unsynced writes (4 of all machines), 3 partitions, 2 full disks, 2 clock steps of 6 hours, 1 pause, 1 wipe, 1 machine destroyed | 79,511 | none |
| `drive --seconds 600 --time-scale 3`, 1,000 nodes | 51 of one core: 50 with about 20 nodes and an emulator each, and one with a single rover | 3 partitions into three to five sides for 7 to 9 mission minutes, 2 power cuts, 1 pause, and the single rover's machine destroyed | 407,643 | none |

After the run on 12 machines and one more power cut, `corvid fsck` verified all 11 stores that were left. The run of 1,000 nodes had 60 plans
in its main load, so it tests the promises and not the fleet's throughput. Its clients had another machine, of 8 cores.
Records take more of a rover's 6 MB the longer a run is, and none of these had over 1,080 s of load.

The cases that put each promise to the test:

| | `run` | seed 2 | 12 machines | 1,000 nodes |
| --- | --: | --: | --: | --: |
| `saved` | 7,822 | 18,473 | 10,973 | 7,188 |
| `survives` | 5,724 | 13,603 | 8,080 | 5,746 |
| `raw` | 3,826 | 10,573 | 4,855 | 2,038 |
| `accepted` | 1,660 | 3,895 | 2,322 | 780 |
| `final` | 19,215 | 46,035 | 26,894 | 147,128 |
| `flagged` | 1,297 | 3,062 | 1,850 | 583 |
| `verify` | 138 | 325 | 198 | 60 |
| `answers` | 33,745 | 118,331 | 45,288 | 150,548 |
| `labels` | 36,710 | 147,276 | 51,005 | not checked |
| `group` | 1,077 | 1,053 | 1,211 | 483 |
| `lease` | 380 | 3,921 | 89 | 866 |
| `agreement` | 1,560,804 | 12,120,841 | 2,472,280 | 3,256,679 |
| `durable` | 1,469 | 3,347 | 2,041 | 1,431 |
| `names` | 432 | 1,001 | 622 | 635 |
| `clash` | 678 | 2,009 | 973 | 17,124 |
| `cancel` | 35 | 122 | 116 | 14 |
| `retry` | 83 | 211 | 115 | 40 |
| `amended` | 87 | 217 | 125 | 40 |
| `redo` | 43 | 108 | 62 | 20 |
| `withdrawn` | 1,234 | 7,283 | 2,281 | 594 |
| `pinned` | 132 | 374 | 204 | 169 |
| `room` | 62 | 107 | 111 | not checked |
| `sealed` | 1,505 | 3,256 | 2,194 | 739 |
| `catch-up` | 0 | 1,204 | 2,156 | 0 |
| `finishes` | 7,659 | 28,986 | 16,764 | 3,001 |
| `readable` | 5,013 | 54,805 | 12,206 | not checked |
| `failed` | 88 | 218 | 126 | 40 |
| `stays-up` | 64 | 262 | 67 | 1,039 |
| `retired` | 5,818 | 13,718 | 8,135 | 0 |

`catch-up` has cases only when a node starts with no peer in reach, and `retired` only after a long load.
