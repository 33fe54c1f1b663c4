# Past runs for speed

These figures stood in the manual at 70231b3. "This version" is a build up to 7a05c55, and "the previous release" is 3942560 or a build shortly
before it. [bench/README.md](../../bench/README.md) has the methods, and [the measurements](../../docs/measurements.md) the current figures.

## Tasks, items and calls

This version and the previous release ran in turn on virtual machines with 8 AMD EPYC cores and one ext4
disk. Their hosts were shared, so one build's runs differ by up to a factor of two. Each figure is a
median, with the range of the runs.

| work | runs | this version | previous release |
| --- | --: | --: | --: |
| Tiny sandboxed tasks on 8 one-slot nodes, saved and accepted | 6 | 5,880/s (4,805 to 8,978) | 5,940/s (5,425 to 8,578) |
| 4 MB items, encrypted and fsynced on both nodes | 3 | 177 MB/s (160 to 193) | 166 MB/s (159 to 190) |
| 1 kB items, the same, one to a call | 12 | 14,422/s (9,843 to 15,773) | 14,957/s (11,262 to 18,368) |
| 1 kB items, 500 to a call | 6 | 94,819/s (78,188 to 116,327) | 100,773/s (55,886 to 110,125) |
| Submit 200,000 tasks as a template, fsynced | 3 | 22 ms (19 to 23) | 24 ms (18 to 24) |
| The same, of 3 million | 3 | 119 ms (118 to 121) | 242 ms (183 to 269) |
| 200,000 as one row a task: CSV | 6 | 774 ms (726 to 897) | 745 ms (505 to 786) |
| JSON | 6 | 1,068 ms (752 to 1,196) | 1,060 ms (999 to 1,170) |
| TOML | 6 | 986 ms (934 to 1,071) | 909 ms (817 to 1,008) |
| Status of 200,000 tasks | 3 | 0.9 ms (0.8 to 1.7) | 2.2 ms (1.3 to 2.4) |
| Status of 3 million | 3 | 1.5 ms (1.1 to 1.9) | 2.0 ms (1.4 to 2.0) |
| Restart of a rover with 16,000 items, slowest of five | 3 | 133 ms (132 to 174) | 145 ms (124 to 156) |
| A plan of 10 tasks, from submit until all are accepted | 3 | 197 ms (196 to 197) | 348 ms (347 to 348) |
| The last of 200 puts, until saved, with no flush | 3 | 143 ms (42 to 198) | 139 ms (72 to 181) |

The slowest single submit of rows took 1.23 s, which misses the target of 1.2 s. No node used more than
70 MB for the tasks, or 68 MB for the 100,000 batched items. A lander that takes a plan of rows peaks at
79 MB for CSV, 102 for JSON and 104 for TOML, and at 164 MB or less after five such plans.

### Beside the yardsticks

Only the previous release has been timed beside them, on an otherwise idle virtual machine with 32 AMD EPYC
cores and one ext4 disk. Each figure is the median of three runs, with their range. The yardsticks ran some
hours earlier, on another machine of the same kind.

| work | corvid | yardstick | target |
| --- | --: | --- | --- |
| Tiny sandboxed tasks on 8 one-slot nodes, saved and accepted | 9,210/s (9,205 to 9,561) | Dask 933/s (928 to 1,005); bare spawn loop 11,981/s (11,355 to 12,188) | 6 times Dask, or 70% of the loop if lower: 5,598/s |
| 4 MB items, encrypted and fsynced on both nodes | 551 MB/s (530 to 588) | dtn7 113 MB/s (107 to 119); `dd` 790 MB/s (749 to 796) | twice dtn7, or 70% of `dd` if lower: 226 MB/s |
| 1 kB items, the same, one to a call | 23,046/s (20,137 to 23,788) | dtn7 9,978/s (9,953 to 10,609) | twice dtn7: 19,956/s |
| Submit 200,000 tasks as a template, fsynced | 24 ms (19 to 24) | Dask 15.3 s (15.2 to 16.3) | 100 times Dask: 153 ms |
| The same, as one row a task: CSV | 800 ms (658 to 828) | | 10 times Dask, and 1.2 s |
| JSON | 802 ms (775 to 865) | | the same |
| TOML | 856 ms (856 to 948) | | the same |
| Status of 3 million tasks | 1.0 ms in all three | 1.1 ms (0.8 to 1.3) for 200,000 | twice that of 200,000 |
| Restart of a rover with 16,000 items, slowest of five | 139 ms (118 to 151) | | 1 s |

Every run there meets its target, the slowest run of single 1 kB items by only 1%.

Machines of this kind differ. On a slower one, tiny tasks ran at 6,564 a second against a bare loop of 7,154, and
one of three submits of JSON rows missed its target, at 1.3 s. [The journal](../decisions/raw-speed.md#on-a-slower-machine)
has that machine's figures.

### Other calls

`bench/run api` gives the figures for templates and status above, as medians of five calls on one lander
and one rover, from a fleet file of 63 nodes. Its tasks all wait, which is the cheapest state to count.
[Response times](#response-times) has every call, on a fleet in the middle of its work.

### 8 GB through 90-second contacts

In `bench/run heavy`, a rover out of contact takes 1,500 items of 4 MB and one of 2 GB, at full size.
It then meets a lander for 90 s in every 130, at 40 Mbit/s, through the emulator. The target is that
payload fills 90% of each contact.

| | two runs on 8 cores, at 30 times real time |
| --- | --- |
| Payload's share of each contact | 99% or more in all 17 before the last, which runs out of data |
| Bytes sent | 8.000 GB |
| Rover's peak memory after the first contact, and the last | 41 and 41 MB |
| Lander's | 29 and 31 MB |

The time scale multiplies every delay of the host. Real time was not measured; pass a scale as in
`cargo bench -p corvid --bench heavy -- 1`.

### Many plans, and slow disks

The `load` benchmark keeps up 100 tasks and 15 puts a second on a fleet that is already running, and
prints its answers' times for every five seconds. The fleet file needs `kind.work.synthetic = true`, and
each node's `api.listen` must be in reach. Give `--lander` and `--rover` once for each node:

```sh
cargo bench -p corvid --bench load -- --seconds 470 \
    --lander 10.0.0.1:7420=basin/nodes/lander-1/credential \
    --rover 10.0.0.4:7420=basin/nodes/rover-1/credential=rover-1
```

These figures are of two runs on twelve one-core virtual machines. After 10,000 plans of two tasks, the
three landers' disks were held to 100 operations a second for two minutes.

| | before | with slow disks | 15 s after |
| --- | --: | --: | --: |
| From submit to accepted, p99 | 0.45 to 0.6 s | up to 25 s | 0.65 to 0.88 s |
| How far nodes' tokens were apart | under 0.5 s | under 5 s | under 0.6 s |

## Rejoins

Two node processes start from disk and meet in real time through the emulator. Both know a plan of
6 million tasks, and one is 5 million token changes behind.

```sh
corvid bench rejoin --changed 5000000 --nodes 63 --rate "250 kbit/s" --pattern lots --report r.json
```

| Pattern | Nodes | Rate | Agreed after | Sent, both ways | Peak memory |
| --- | --- | --- | --- | --- | --- |
| `lots` | 63 | 250 kbit/s | 4.1 s | 125 kB | 42 MB |
| `stragglers` | 63 | 250 kbit/s | 24.5 s | 760 kB | 65 MB |
| `random` | 63 | 2 Mbit/s | 25.6 s | 6.18 MB | 305 MB |
| `lots` | 1,000 | 250 kbit/s | 5.2 s | 169 kB | 43 MB |
| `stragglers` | 1,000 | 250 kbit/s | 28.4 s | 892 kB | 66 MB |
| `random` | 1,000 | 2 Mbit/s | 39.7 s | 9.67 MB | 1.21 GB |

Each row is one run of a release build, with seed 1, on an 8-core AMD EPYC. The last row is of the
previous version, on 32 cores. Bytes include the TLS handshakes.
Time runs from the start of the contact until both nodes have everything on disk.
The link is then cut, memory is read, and both nodes' listings of holder, epoch, phase and lease
are compared with the state that was made up.

The same command counts what other methods would send for the same two states, in MB:

| Method | `lots`, 63 | `stragglers`, 63 | `random`, 63 | `lots`, 1,000 | `stragglers`, 1,000 | `random`, 1,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Corvid | 0.125 | 0.769 | 6.19 | 0.168 | 0.899 | 9.67 |
| A sparse version vector an entry | 95 | 99 | 130 | 116 | 120 | 156 |
| A version vector an entry, a byte a node | 737 | 742 | 772 | 11,040 | 11,050 | 11,090 |
| negentropy 0.5.3 | 182 | 183 | 217 | 183 | 183 | 217 |

negentropy is really run, and its figure is only for finding which entries differ. The version
vector figures are the sizes of uncompressed vectors and entries, added up.

## Response times

The times on this page are of the previous release, and have not been measured again. Calls that are newer have no row.

On the large fleet, a question about one name takes about a millisecond, and one about a whole plan
20 to 80 ms. The slow cases are:

- Listing everything: 150,000 tasks or 50,000 datasets a second. Rows are printed as they come.
- An order for all of 3 million tasks, which takes over a second, in parts.
- A sol as CSV rows, which holds the node's loop for 0.6 s. It is the only case over 0.1 s, until the
  data is [stowed](#stowed-data).

Times are in milliseconds, as the median of five. *Its worst* is the slowest of the five on the large
fleet. *Its stall* is the longest that a second client then waited for `/v1/health`, which passes
through the node's loop; it is the median of the five too. A command's time includes its start.

The host is a 32-core AMD EPYC that was busy with other work, so the benchmark ran under `nice -n -5`.
The load average rose from 85 to 600 during the run, and `init`, which does not touch the node, shows
how much of a stall can be the host's. Its worst run fell in that peak.

### Commands

| | small | large | its worst | its stall |
| --- | --: | --: | --: | --: |
| `corvid console` | 11 | 5.0 | 6.6 | 0.8 |
| `corvid nodes` | 12 | 11 | 27 | 1.4 |
| `corvid forecast` | 9.3 | 6.5 | 8.1 | 0.8 |
| `corvid status`, every plan | 9.4 | 34 | 36 | 2.1 |
| `corvid wait` | 13 | 9.7 | 11 | 1.1 |
| `corvid tasks`, a prefix | 10 | 238 | 275 | 7.3 |
| `corvid tasks`, all of `backlog` | 19 | 19947 | 21716 | 49 |
| `corvid why` | 9.8 | 8.1 | 18 | 0.6 |
| `corvid logs` | 7.3 | 10 | 14 | 1.0 |
| `corvid flags` | 9.7 | 138 | 157 | 8.7 |
| `corvid ls`, a prefix | 11 | 44 | 53 | 3.1 |
| `corvid ls`, everything | 25 | 6261 | 6533 | 51 |
| `corvid where` | 8.2 | 8.8 | 15 | 0.9 |
| `corvid lineage` | 8.0 | 10 | 14 | 0.8 |
| `corvid get`, one result | 7.6 | 15 | 16 | 6.0 |
| `corvid get`, all of `survey` | 32 | 1118 | 2055 | 45 |
| `corvid check`, a sol, as a template | 6.5 | 48 | 74 | 4.3 |
| `corvid check`, a sol, as CSV rows | 15 | 955 | 1614 | 37 |
| `corvid completions` | 8.5 | 7.3 | 13 | 0.6 |
| `corvid init` | 90 | 1799 | 105929 | 74 |
| `corvid put`, 1 kB, until saved | 46 | 46 | 65 | 8.2 |
| `corvid pin` | 17 | 22 | 32 | 5.2 |
| `corvid unpin` | 13 | 24 | 66 | 4.6 |
| `corvid seal` | 19 | 42 | 73 | 31 |
| `corvid release` | 15 | 91 | 92 | 18 |
| `corvid throttle` | 12 | 11 | 12 | 0.8 |
| `corvid retire` | 7.5 | 8.1 | 15 | 1.0 |
| `corvid amend`, a prefix | 11 | 190 | 250 | 7.4 |
| `corvid cancel`, all of `backlog` | 11 | 1291 | 1712 | 53 |
| `corvid retry`, all of `backlog` | 13 | 1320 | 1569 | 60 |
| `corvid withdraw`, one task | 15 | 16 | 26 | 4.8 |
| `corvid redo`, a prefix | 15 | 303 | 543 | 67 |
| `corvid submit`, a sol, as a template | 14 | 104 | 108 | 85 |
| `corvid submit`, a sol, as CSV rows | 21 | 1640 | 2069 | 615 |

### API calls

| | small | large | its worst | its stall |
| --- | --: | --: | --: | --: |
| `GET /v1/health` | 0.6 | 0.6 | 1.2 | 0.5 |
| `GET /v1/openapi.json` | 3.4 | 3.3 | 4.4 | 1.1 |
| `GET /metrics` | 0.5 | 26 | 33 | 1.8 |
| `GET /v1/nodes` | 0.3 | 2.8 | 25 | 1.4 |
| `GET /v1/contacts` | 0.3 | 0.9 | 1.2 | 0.7 |
| `GET /v1/timeline` | 0.3 | 0.9 | 1.1 | 0.8 |
| `GET /v1/forecast` | 0.2 | 0.9 | 1.3 | 0.8 |
| `GET /v1/tokens` | 0.4 | 25 | 32 | 1.6 |
| `GET /v1/plans` | 0.3 | 30 | 34 | 2.4 |
| `GET /v1/status` | 0.5 | 26 | 31 | 1.7 |
| `GET /v1/history` | 0.2 | 23 | 23 | 2.0 |
| `GET /v1/stuck` | 0.4 | 46 | 50 | 2.3 |
| `GET /v1/tasks`, 10,000 rows | 6.7 | 42 | 45 | 1.6 |
| `GET /v1/tasks`, a rare prefix | 0.6 | 77 | 83 | 2.6 |
| `GET /v1/tasks`, a state with none | 0.5 | 18 | 21 | 1.2 |
| `GET /v1/why`, a task | 0.3 | 1.0 | 1.5 | 1.1 |
| `GET /v1/why`, the sum of `survey` | 0.2 | 1.1 | 1.3 | 1.1 |
| `GET /v1/failures` | 0.3 | 0.8 | 0.9 | 0.7 |
| `GET /v1/flags` | 0.9 | 76 | 102 | 2.4 |
| `GET /v1/feed` | 0.4 | 12 | 15 | 0.9 |
| `GET /v1/unsaved` | 0.4 | 1.5 | 3.2 | 0.9 |
| `GET /v1/datasets`, 10,000 rows | 11 | 155 | 177 | 4.5 |
| `GET /v1/datasets`, a prefix | 1.5 | 30 | 31 | 1.8 |
| `GET /v1/datasets`, an attribute | 1.3 | 28 | 33 | 2.5 |
| `POST /v1/datasets/lookup`, all of `survey` | 0.9 | 79 | 89 | 6.0 |
| `GET /v1/lineage`, the sum of `survey` | 0.6 | 7.1 | 9.0 | 3.6 |
| `GET /v1/data`, a result | 0.3 | 0.8 | 1.2 | 0.8 |
| `GET /v1/data`, the sum of `survey` | 0.4 | 0.7 | 0.8 | 0.6 |
| `POST /v1/data/read`, all of `survey` | 1.1 | 125 | 129 | 3.2 |
| `PUT /v1/data`, 1 kB | 4.8 | 5.5 | 12 | 3.2 |
| `POST /v1/data/batch`, 1,000 of 1 kB | 34 | 52 | 70 | 20 |
| `POST /v1/data/flush` | 0.4 | 0.5 | 5.3 | 0.4 |
| `POST /v1/data/fetch` | 2.7 | 1.8 | 3.3 | 1.7 |
| `POST /v1/pins` | 3.2 | 3.9 | 13 | 3.9 |
| `POST /v1/seals` | 12 | 44 | 51 | 32 |
| `POST /v1/releases` | 3.2 | 50 | 55 | 10 |
| `POST /v1/throttle` | 5.5 | 3.8 | 7.7 | 3.5 |
| `POST /v1/forecast`, 20 contacts a node | 3.3 | 54 | 100 | 17 |
| `POST /v1/retirements` | 0.4 | 4.3 | 6.7 | 4.2 |
| `POST /v1/orders`, one task | 0.5 | 2.5 | 3.2 | 1.2 |
| `POST /v1/orders`, a prefix | 5.7 | 245 | 301 | 14 |
| `POST /v1/orders`, all of `backlog` | 2.7 | 1237 | 1506 | 54 |
| `POST /v1/redo`, one task | 5.2 | 82 | 172 | 66 |
| `POST /v1/plans`, a sol, as a template | 6.1 | 86 | 96 | 71 |

### The console

From a change of address until the view is painted, in headless Chromium 156. The first view is one run.

| | small | large | its worst |
| --- | --: | --: | --: |
| First view, from navigation | 377 | 297 | 297 |
| Plans | 59 | 84 | 91 |
| Fleet | 54 | 67 | 101 |
| Only one copy | 36 | 36 | 58 |
| Flags | 23 | 86 | 104 |
| The plan `backlog` | 69 | 78 | 90 |
| A search in it | 44 | 86 | 91 |
| A task | 51 | 40 | 58 |
| The sum of `survey` | 55 | 47 | 50 |
| Submit | 28 | 27 | 39 |

### Stowed data

After two hours a lander keeps its manifests [on disk only](../../crates/core/README.md#what-shrinks). With the word `stowed`,
the benchmark first ages the raw items that far. These cases differ, at a load average of about 100:

| | small | large | its worst | its stall |
| --- | --: | --: | --: | --: |
| `GET /v1/datasets`, 10,000 rows | 18 | 293 | 339 | 33 |
| `GET /v1/datasets`, a prefix | 1.4 | 5.4 | 12 | 2.6 |
| `GET /v1/datasets`, an attribute | 2.3 | 348 | 488 | 26 |
| `corvid ls`, a prefix | 18 | 13 | 23 | 1.9 |
| `corvid ls`, everything | 53 | 8771 | 8818 | 36 |
| `corvid where` | 9.5 | 5.6 | 7.1 | 0.6 |
| `corvid submit`, a sol, as a template | 13 | 254 | 324 | 237 |
| `corvid submit`, a sol, as CSV rows | 23 | 1460 | 1536 | 587 |

Lookups then wait for the disk. At a load average of 600, `where` took 1.3 s, and a submit held the
loop for 1.0 to 1.6 s.

## The emulator

These are of the previous release. The scenarios have the reference shape, which `corvid gen` makes. Every node sends dataset bytes on every
session for as long as it lasts, with radio caps off. All nodes and the emulator are in one process, on a
shared 32-core AMD EPYC. Times are mission seconds.

```sh
corvid gen ref
cargo run --release -p corvid-emulator --example fill -- ref/scenario.toml 40
```

| | 63 nodes, `time_scale` 200, 40 real s | 1,000 nodes, `time_scale` 50, 60 real s |
| --- | --- | --- |
| Contacts used, missed, and dropped early | 307, 0, 0 | 1,452, 0, 0 |
| Until the session is up: p50, p99 | 1.3, 2.8 | 0.6, 2.5 |
| Until its end is noticed: p50, p99 | 101, 110 | 25, 28 |
| Share of a contact filled with dataset bytes: p1, p50 | 94.9%, 99.3% | 94.9%, 99.6% |
| The same for contacts of 100 s or less | 92.7%, 98.0% | 94.9%, 98.9% |
| Cores used, with every link full | 0.6 | 4.8 |
| Cores used, with heartbeats only | 0.2 | 0.9 |

## The demo

These are of the previous release, on a 32-core Linux machine that was busy with other work, with a load average of 30 to 120.

| command | result |
| --- | --- |
| `taskset -c 30,31 corvid demo --exit` | 34 s |
| `corvid run examples/faults/scenario.toml ...` | 38 s, with a clean audit |

[Results](past-runs-of-the-main-job.md#on-real-processes) has four kinds of sol on 63 processes.

## The ceiling

On a busy 32-core AMD EPYC, `corvid ceiling` takes about a second for 63 nodes and 400,020 tasks, and 16 s and 650 MB for 1,000
nodes and 6.3 million tasks (`corvid gen --rovers 952`).
