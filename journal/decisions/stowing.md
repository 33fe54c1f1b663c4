# Stowing: a lander's memory over many sols

## The problem

A home lander took 160 MB after one sol and 289 MB after two, since it kept every stored item's manifest in
memory. An archive gains 320,000 items in 35,000 packs a sol at the reference size, so it would have needed
gigabytes by sol 30.

## Options

Only the last was built. The figures for the others are estimates from the sizes of the types.

| Option | Why not, or why |
| --- | --- |
| The home evicts old results | Planners would wait for an archive's pass to read them, beside terabytes of free disk. And it does nothing for archives. |
| Compress manifests in memory | A result has 32 bytes of hash and 32 for each input, which do not compress. About 100 bytes an item is 1 GB on an archive at sol 30. |
| Page manifests out, and keep a small index of names and packs | Our first design. But a pack holds nine items on average, and costs about 550 bytes in the core and the store together, so 20 MB a sol would have stayed. A restart would still have announced every result again. |
| Ask the driver by an effect, and wait for an event | Strictly sans-IO, but every lookup by name, in a dozen places, would have become a state machine. |
| Packs at rest leave both the core and the store, and the core reads an index through a trait | **Chosen.** Nothing stays for each pack or item. The trait only gives back what the node wrote, so the simulator stays deterministic. |

## How it stays right

Lookups by name and by id see stowed packs. The parts that walk the whole shelf do not, and were left as
they were: a pack is *woken* into memory whenever one of them could have work for it. So the design comes
down to the list of reasons to wake, in `node/stowing.rs`.

A stowed pack's record is the row that it always was, and the index only repeats it. A start adds up hashes of
both, and writes the index again if they differ. So `fsck` and the audit did not change. A lookup that fails
stops the next commit, since the node may have acted on "absent".

There is no threshold of size. Every pack at rest is stowed after two hours, so the swarm and the history
check exercise the path that a full archive uses.

A new plan has about 700,000 names to look up, nearly all absent. A Bloom filter of 16 MB answers those
without a query.

## What we got wrong

The figures are simulated, and are of the largest lander.

**We stowed only packs that had drained.** In sol 3 of the reference mission one archive's passes carry 80 GB,
where 520 GB are made, and the backlog stayed in memory. Weighing it for every peer also took 44% of the
simulation's time. A backlog is now stowed too, and woken 256 packs at a time as an archive runs out. The price
is that stowed packs drain in the order of their ids, not of their priority.

| Items in memory | Sol 2 | Sol 3 | Sol 4 | Sol 5 | Sol 6 |
| --- | ---: | ---: | ---: | ---: | ---: |
| Nothing stowed (the median lander, which evicted its cache) | 298,087 | 226,180 | 333,811 | 436,696 | 285,470 |
| Drained packs stowed | 26,922 | 244,677 | 435,447 | 665,343 | 732,704 |
| The backlog too | 20,163 | 23,050 | 20,502 | 20,411 | 16,627 |

**We stowed cache only on a roomy disk,** because a stowed pack cannot be evicted on the spot. But a lander that
has filled up with cache is never roomy again. With 10 rovers and landers of 400 GB, it had 207,256 items in
memory at sol 14, and gained 25,000 a sol. Stowing down to half the margin gave 1,395.

**The feed promised to begin again with every stored result.** Stowed ones are not announced again, so they now
count as missed. That alone would have failed every client at every restart, so a cursor also says when it was
last up to date.

**Landers did not pass results to each other for draining.** Our first fix asked whether a lander had no route to
an archive, but it has one, through the other lander. The second asked whether the other would drain 1.3 times
sooner, which it never does when both wait for the same pass. The rule now is that a lander which meets no archive
passes packs to any that is nearer to one.

## Bounding what wakes

At first waking had no bound. On 0.2.0, a real home lander at full size went from 133 to 203 MB within a minute
of its first release, and had 260 MB in sol 6. We had put such a step down to packs being woken faster than they
were deleted. That was wrong. A lander only caches most of them, so it woke a sol's packs and then held them for
hours, until an archive came by with its mark.

The most items in memory, of 100,000 that are stowed (simulated, `crates/sim/tests/sim/waking.rs`):

| Event | Node | 0.2.0 | Now | How |
| --- | --- | ---: | ---: | --- |
| A release | A lander that caches them | 100,000 | 0 | It waits for the mark in the pack's tokens |
| | A keeper | 4,608 | 0 | It judges and deletes packs where they lie |
| An archive is wiped | The other | 100,000 | 22,016 | A window of 20,000 items |
| | The wiped one | 100,000 | 67,072 | Above 50,000 items, a node stows after 30 s |
| An archive is retired | The other, with no peer | 100,000 | 20,480 | The same window |

We had rejected a window because it could fill with packs that wait for a dead node. So the line is a ring: a pack
that every peer in reach has passed over for a minute is stowed again, which costs no write, and goes to the back.
Choosing packs by their tokens alone was not built, since whether a peer takes one also depends on its size and
label. The price is that a stuck repair keeps reading manifests while any peer is in reach.

Starts had the same fault twice. One that found damage loaded every manifest, and any start woke the inputs of
every open batch, which after the loss of a rover is some of every plan. A real archive with 1,234,162 stowed
items, one run each, with the rehearsal's event log turned off:

| Start | 0.2.0 | Now |
| --- | ---: | ---: |
| Sound | 112 MB, 11.5 s | 56 MB, 7.5 s |
| With one page of the database overwritten | 575 MB, 12.9 s | 98 MB, 28.4 s |

The repair is slower because it now writes the index again before the node starts.

## The rest of a lander's memory

We suspected SQLite's caches, but they are 1 MB each. That 260 MB lander had 241 MB of anonymous memory, of which
glibc counted 92 MB as in use: 25 MB were the feed, and 17 MB the Bloom filter. The rest was free space in eleven
per-thread heaps, each at its own peak. One call of `malloc_trim` took it to 127 MB, so a node now makes one every
ten seconds. Another allocator was not tried. With both changes, and a release five sols after each sol, a
full-size lander peaked at 133 MB in ten sols.

## A keeper that never had the pack

Simulating disks that take seconds to sync, for [another question](../bugs/slow-receipts.md), broke promises 1 and 2 on
released packs: 2 to 14 violations in ten sols. A lander fetched a released pack, took the second token, marked the
pack and deleted it, all in one step, so its disk never held it. Rovers then deleted their copies on that token.
With steps of 10 ms it is rare: the swarm had not met it, and thirty sols at full size showed those violations once. A keeper now marks only a pack that an earlier
step has stored.

## What misses

- A start reads every stowed manifest, and looks up the inputs of every open batch.
- A repair of the database holds the place of every pack in memory, and loads the packs whose index it cannot read.
- A home that is wiped announces its results again, and holds each for the two hours that the feed needs.

## Thirty sols

These simulated runs at full size have ended, on the same scenario.

| commit | audit | raw items refused, of 3,541,807 | on time, of the ceiling |
| --- | --- | --: | --: |
| `67ad353`, with the part of `b2c4b62` that concerns a start | one released pack broke promises 1 and 2, with the signs of [the fault above](#a-keeper-that-never-had-the-pack) | 0 | 98.0% |
| `b7b4b17` | clean | 774 | 98.0% |
| `6ddf5b5` | clean | 930 | 98.0% |
| `a8215fa` | clean | 0 | 98.1% |

The refusals were put down to [a team that is short of links](backlog.md), and came from [one rover's cut of 54 hours](full-nodes.md#a-cut-that-outlasts-the-silence).
Why `67ad353` refused none was not traced. Each run takes an hour or more, and the report did not at first say which rover refused, or when.

A second draw, `--seed 7`, refused 1,562 at `6ddf5b5`, and does have a team that is short of links. Its first 17 sols with rovers 11 to 25 refuse 788 items
before the fix for long cuts and 853 after it. With one copy and no results, the team's backlog would peak at 105 GB of its 320 GB, so better use of its links might
yet avoid them. The full run of that draw was not repeated.

## Ten sols on real processes

These runs came before the clean one in [past runs](../runs/past-runs-at-scale.md#ten-sols-on-real-processes). Each had 8 cores to itself.

| Rovers | Commit | Time scale | Files on | Audit | Late agreements: unexcused, excused, of | On time, of the ceiling | Raw items refused | Most memory: rover, lander, archive |
| ---: | --- | ---: | --- | --- | ---: | ---: | ---: | ---: |
| 20 | `b7b4b17` | 240 | tmpfs | clean, exit 0 | 0, 0, 12,020 | 98.2% | 0 of 381,448 | 48, 107, 69 MB |
| 30 | `46b9cfe` | 178 | tmpfs | **failed** | 1, 0, 17,938 | 98.3% | 0 of 581,559 | 49, 111, 77 MB |
| 60 | `f99fd75` | 132 | tmpfs | **failed** | 1, 0, 17,960 | 98.3% | 0 of 1,181,807 | 56, 133, 87 MB |
| 60 | `f99fd75` | 132 | disk | **failed** | 4, 3, 17,936 | 98.3% | 0 of 1,181,807 | 56, 138, 89 MB |

No run broke another promise. On the disk, logged stalls cover each late window, but in four no single stall reached the
60 s that excuses one. The two late windows on tmpfs were not explained at the time. Each opened a contact of 2 Mbit/s between two rovers, one of which
lacked news of fewer than 20 tasks. Neither had a logged stall, or more than 8 s of waiting for a processor.
They [point to the emulator](real-process-audit.md#what-went-wrong).

## The builds behind the manual's figures

In [Long missions](../runs/past-runs-at-scale.md#long-missions), the thirty sols of seed 1 are of `a8215fa`, and those of seed 7
of `6ddf5b5`. With only rovers 16 to 20 of seed 7 and their neighbours, `a8215fa` refused 853 items, all on rover 20 in
the 15th and 16th sols. The ten real sols are of `6ddf5b5`, their memory by sol of `f99fd75`, and the archive's start of
`b7b4b17`.
