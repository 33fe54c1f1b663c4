# Raw speed: where the time went

[The measurements](../../docs/measurements.md) have the current figures, and [bench/](../../bench/README.md) their method. At first, old and new builds were
timed alternately on an idle 32-core machine, three times each. Runs are listed in order.

| work | before | after |
| --- | --- | --- |
| 4 MB items, MB/s | 220, 410, 403 | 582, 578, 548 |
| 1 kB items, one to a call, a second | 23,087; 22,130; 21,265 | 25,612; 23,077; 22,672 |
| tiny results a second | 8,037; 6,234; 3,081 | 7,773; 7,343; 4,888 |
| the emptiest full-length contact of the 8 GB drain (one run each) | 55% | 79% |

## Two gaps were the machine's

At a load average of 60 and more, tiny results had reached 2,100 to 6,100 a second, and single 1 kB
puts 7,500. The same code gave up to 8,037 and 23,087 when idle. A profile at a load of 150 put 35%
of the samples in the links' threads, 30% in the writer and 19% in the core, with no function of the
core or the writer above 1%. It misled: a node's messages follow the clock, so their share grows as
its tasks starve.

## Large items waited for threads

A profile of 4 MB items had waking and switching threads at the top (9.3% and 4.6%), beside BLAKE3
(8.9%) and far above AES (4.3%). Each 256 KiB chunk was read, encrypted, decrypted and written in
turn, with a trip to a disk thread at each end. The sender now reads one chunk ahead, and the
receiver decrypts up to two ahead of its disk. The median rose from 403 to 578 MB/s.

## The link idled while 2 GB were verified

A resumed pack is read back whole, because its early bytes may have rotted between contacts. That
stopped the receiver's lane, and the pack alone filled the sender's window. The check now runs beside
the transfers, and one pack larger than the window does not count against it. Keeping the hash's state
between contacts would avoid the read, but would vouch for bytes that nobody had looked at since.

One contact still filled only 79%. We guessed that the receiver's check outlasted the gap, and were
wrong. The *sender* also read the resumed item again before its last chunk, with the link idle. The
receiver's check covers the same bytes, so the sender's was removed, and all 17 contacts then filled 99%.
The price: a sender with rot after the cut finds out only when it sends that item again from its start.

## Rows were checked as templates

A row became a block with compiled templates and index entries, 2 kB in all. Only after the check was it
spelled out into the table that nodes keep. Rows are now held in their encoding, which is also what the
plan's id hashes. Each is compiled, checked and spelled out in turn, by the same code as a template. Repeated
names and needs come from joining the table's sorted hashes. TOML's parser held some 800 MB, so its lexer
now cuts the file into pieces of 256 blocks.

| 200,000 rows; median of five submits, and peak after one | CSV | JSON | TOML |
| --- | --- | --- | --- |
| As templates (a82e1ca) | 1,241 ms, 314 MB | 1,302 ms, 338 MB | 2,123 ms, 886 MB |
| Straight into a table (3e55df1), the same machine | 568 ms, 72 MB | 696 ms, 91 MB | 1,141 ms, 91 MB |

- Parsing pieces on four threads took TOML to about 790 ms. It did nothing for JSON that the spread shows.
- Comparing empty kind versions was 12% of the samples, all in glibc's AVX-512 `memcmp`. Avoiding it
  did not show in the time of a submit.
- After five TOML plans the lander peaked at 292 MB, because glibc kept freed buffers in its threads' heaps.
  Fixed thresholds made that 154 MB.
- What is left is flat: `memmove`, `malloc` and `free` lead, at 3 to 6% each. We had hoped for five times, and got two to three.

Ids are the release's, and a test holds the stored bytes to it. One case can differ in its bytes: the table finds
needs exactly, where templates with adjacent ranges only guessed, so less urgency may spread.

## Tiny tasks waited for the node, and for ext4

A slot was idle from one task's end until the node's thread had stepped and handed over the next. While jobs take
under 10 ms, the node now hands over four a slot. One that gets no slot in 50 ms comes back, so a wrong
guess does not hold up sharing or urgent work.

The slow runs had `recently_deleted` and `find_get_block_common` at the top of their profile. The disk was ext4
without a journal, which will not reuse an inode that was deleted in the last seconds, and passes over each to
create a file. Marking the work folder as a top directory gives each slot another block group.

| results a second, idle machine | at rest | just after 16,000 files were deleted |
| --- | --- | --- |
| Before (a82e1ca) | 7,545 to 8,296 | 5,311 |
| Jobs handed over ahead | 8,321 to 9,241 | 5,946 |
| Only the top directory | 8,042 and 8,289 | 8,019 |
| Both | 9,940 and 9,949 | 9,936 |

One run of each build peaked at about 138 MB on some node, against 55 in the rest. That was not explained.

## A node's share of a crowded host

Loading and relocating the executable cost a synthetic task more than all else, so the warden now forks
it: 8,700 runs a second on 8 slots, against 4,050. A rehearsing node then took 9.7 ms of processor a second
(63 nodes, 50 times real time, a busy machine): 4.6 in the links and the API, 3.1 in commits, 1.1 in the core and
0.8 in wardens, without their tasks. Waking threads and fsync led the profile.

## Short plans waited for the pace

A node may send a burst of 16 messages or packs, and earns them back at a pace set by the open plans'
estimates. That suits short contacts. With every link up, it meant 10 s for each further pack of
tasks estimated at 1 s, and minutes for raw data with no plan open. A node with steady links to most
of its fleet now earns a beat back in 5 ms for each peer, and 20 ms at least. Thirty plans of ten tasks
took at most 350 ms each, and the end of a trickle of puts 99 ms. Neither was timed to its end before.
The price is more and smaller packs from an instrument that trickles on such a node.

## A batch was written an item at a time

Each item of a batch was its own write to the shared file. Concurrent batches contended for that file and interleaved in
it, so a pack was also read back an item at a time. Items now share a write of up to 1 MiB (`4704caa`), which made batched
small puts about 30% faster. Each is still kept or freed alone. If the shared write fails, its items are tried one by one,
since a nearly full disk may take some.

## A new plan held up a lander

A lander that took up a sol's plan looked up each of its names among its stowed items. That was one turn of 220 ms or
more, in which it took no input. It showed in the search for the cause of [a late window](real-process-audit.md).

A new sol's names share a few prefixes under which nothing is stowed, so the node now asks the index about those first
(`0a6ebaa`). A search by prefix is taken to cost as much as 512 lookups, so a prefix that stands for fewer names is not asked
about. In the test, fewer than 20 searches rule out a block of 7,200 tasks. No time was recorded for the turn
afterwards. A plan of one row a task has no templates, and its names are still looked up one by one.

## New features slowed small work

Against 3942560, rows took up to twice as long, tiny results were a quarter slower, and single items 8 to 18%.
Builds ran in turn on 8-core virtual machines whose speed varied by a factor of two, so only figures
in one row below can be compared. Hauling and acceptance were suspected, but stood out in no profile.

| cause | change | before | after | 3942560 |
| --- | --- | --- | --- | --- |
| A table has no templates, so lending took every table to read from every other. Each submit looked up all inputs of all open tables | Outlines rule plans out, and two tables are joined in one pass over their indexes (`bccd6f9`) | CSV in 1,319 to 1,685 ms, and 3.7 s at worst | 704 and 1,011 ms | 447 to 856 ms |
| The searches for chains, and for inputs inside outputs, each looked up a name for every row | The same join tells whether there is a chain, and the outline which names to skip (same commit) | The engine took 143 ms a submit | 22 ms; CSV in 817 and 862 ms | 15 ms; 708 and 765 ms |
| Outputs are synced before the node hears of them, so a node that ran a thousand jobs a second synced for each as soon as it could | The output of a job that was handed over ahead waits up to 20 ms for others (`9956572`) | 5,796 and 6,242 results a second, with 13 to 14 s in the kernel | 6,507 and 7,361, with 8 to 9 s, and one sync for 15 to 18 jobs | 7,542 and 8,020, with 8 s, beside the first; 4,539 beside the second |
| After its sync, each put went back through the runtime, and so reached the engine apart from the others | The syncing thread hands them all over (`e789b31`) | 18,872 single items a second (12,795 to 24,903) | 22,179 (19,683 to 28,747) | 22,289 (10,109 to 24,736) |

The last row's medians are of five runs, and its ranges overlap, so that gain is likely but not proven. A job that
found a free slot syncs at once, so a lone chain of brief tasks does not wait. Any put also ends the wait.

The first guess for single items was the queue for the sync, whose waiters woke one after another. One thread that goes
from sync to sync gained nothing by itself: 17,727 and 18,962 a second, against 17,856 to 19,689 before. It stayed, since
both other changes build on it.

Rows were then still 4 to 14% slower, spread over many small steps. Not splitting a row that has no variables, and skipping the
check for inputs inside outputs when the outlines are apart, left 1 to 9% (`229f182`). The final figures also have link-time
optimisation, which 3942560 lacks, and whose share was not measured. Nodes use 3 to 10 MB more memory, which was not traced.

## What did not help

| change | result |
| --- | --- |
| Sending results only to their home when it is steadily linked. A bystander had held 85% of them. | With the next change, 8,033, 6,229 and 5,427 a second against 7,556, 6,079 and 5,307, which is inside the spread. It is kept, since it sends fewer copies. |
| Letting writes that nothing waits for linger 50 ms, on the guess that fsyncs hold up the tasks' own files | No gain, for the second time. It was in the timed build, and was removed afterwards. |
| One tick for all sessions' heartbeats | 4.50 ms of processor a second in a node's runtime, against 4.58. Dropped. |
| One runtime thread in place of two | 3.96 ms. Not the default, since a slow disk read would then hold up heartbeats. |
| Giving dtn7 a window of 32 bundles | It fell to 769 a second, against 9,529 with none, on a busy machine. That would have been an unfair yardstick. |

## Left open

The end of a trickle of puts is now saved in 142 to 189 ms, with old and new builds alike. The 99 ms above was one run.

Tiny results reach about 86% of the bare loop. With the virtual machine's host contended, they fell to 6,387 to 7,111 a
second, while the earlier build gave 3,375 to 6,084.

## Against version 0.2.0

The manual's table is of 116ca2b. Version 0.2.0 ran in turn with that commit, and first. It was faster on small work: 9,561 tiny tasks a
second, 24,993 single items and 107,266 batched ones, in at most 61 MB. The cause of the difference has
not been profiled. Its first run, on the fresh machine, moved 4 MB items at only 234 MB/s, and the next
two at about 590.

## On a slower machine

Commit c0276b6 ran three times on another idle machine of the same kind, where the yardsticks are slower too. They ran once, straight
afterwards, and Dask did not run. The two commits have not been timed on one machine.

| work | corvid | yardstick | target |
| --- | --: | --- | --- |
| Tiny tasks | 6,564/s (5,933 to 7,156) | bare spawn loop 7,154/s | 5,008/s |
| 4 MB items | 407 MB/s (255 to 493) | dtn7 83 MB/s; `dd` 275 MB/s | 166 MB/s |
| 1 kB items, one to a call | 16,436/s (15,329 to 19,365) | dtn7 6,492/s | 12,984/s |
| 1 kB items, 500 to a call | 81,838/s (75,100 to 83,020) | | |
| Rows: CSV | 795 ms (750 to 875) | | 1.2 s |
| JSON | 1,187 ms (1,054 to **1,303**) | | 1.2 s, which one run misses |
| Restart, slowest of five | 182 ms (150 to 216) | | 1 s |
