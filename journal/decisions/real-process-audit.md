# Auditing real processes

## The problem

The simulator sees every disk and clock at every step. A fleet of processes shows only what it
leaves behind, and at `time_scale` 200 each real millisecond of the host is a fifth of a mission
second. The audit has to order events across processes, avoid taking the protocol's word, and tell
a slow host from a slow protocol.

## Choices

| question | chosen | set aside, by argument and not built |
| --- | --- | --- |
| When to audit | After the run, from logs stamped with one host clock and sorted | Live: a frozen node delivers its evidence late, and the audit would compete with the nodes for processors |
| What is on a disk | The node's log of commits, checked by hashing every pack whenever it is killed and at the end | Hashing all disks periodically, which needs them frozen at one moment and misses what happens in between |
| When a result counts | When a client has read and hashed its bytes | When the node announces it |
| Ending processes | The kernel's parent-death signal | A pipe that nodes watch, which a frozen node cannot read |

The first two leave a limit: between two readings of a disk, the audit believes the node's log about
when a pack was stored or dropped. SIGKILL also keeps unsynced writes, so nothing here tests fsync.

## The reference scenario

63 processes, 400,020 tasks, `time_scale` 200, on a 32-core machine that was building and simulating
other things throughout. The ceiling is 382,227. Each column is one run.

| | `635fc45`, real | `635fc45`, simulated | `0093022`, real | `0093022`, simulated |
| --- | --- | --- | --- | --- |
| host's load average | 30 to 120 | | 70 to 335 | |
| `on_time` | 379,237 | 379,800 | 376,521 | 379,566 |
| `accepted` | 396,636 | 396,743 | 395,440 | 396,728 |
| median wait | 20,358 s | 13,793 s | 29,018 s | 13,833 s |
| raw data released | 96.8% | 99.9% | 86.3% | 99.8% |
| payload moved | 4,181 GB | 4,379 GB | 3,845 GB | 4,419 GB |
| `duplicate_share` | 2.45% | 1.96% | 2.43% | 1.88% |
| largest rover, lander | 53 MB, 310 MB | | 50 MB, 276 MB | |
| agreement windows late | 68 of 4,107 | 0 | 480 of 4,052 | 0 |
| of those, not excused | 16 | | 0 | |
| other violations | 0 | 0 | 0 | 0 |

The main number is within 0.14% and 0.76% of the tasks of the simulator's. Both real runs exit 1,
because more than 1% of the windows needed an excuse. Waits, payload and released data all got worse
with the host's load. The likely cause is that time lost to the host comes out of short contacts,
and a run of `c0880c0` at a load of 12 to 30 bore that out. It had 379,501 on time against 379,833
simulated, a median wait of 14,749 s against 13,833 s, 99.9% released, no late window, and exit 0.
That build also lets a session's opening messages skip the commit.

## What went wrong

**Stalls are mostly many short waits.** The first measure of the host was late timers and slow
commits of 25 ms or more. It left 16 late windows unexplained. An agreement is a handshake and
several exchanges, each waiting for a processor at three processes, and none of those waits need be
long. The kernel counts them for each thread, so the harness now reads those counts at both ends of
a window. In the second run the host took at least 42 of the 60 s in every late window, and 108 s at
the median; the three processes' waits were added, so they could exceed the window. That counted
simultaneous waits up to three times, so only the longest counts now. The share was not recorded for
windows that agreed, so it is not known how well it separates the two.

**On a busy host those waits, and not the disk, make agreements late.** The report now says of each late
window when its session began, and how long it waited for what. These are runs of 23 processes with a
quarter of the reference's tasks, at a load of 80 to 145 on 32 cores. Each pair ran side by side.

| `time_scale` | variant | windows late | of those listed, waits for a processor | with a logged stall |
| --- | --- | --- | --- | --- |
| 600 | on the disk | 1 of 171 | 50 s | none |
| | on tmpfs | 3 of 171 | 37 to 44 s | none |
| 1,200 | as built, twice | 41 of 133; 53 of 126 | 35 to 97 s | 6 of the first 28 |
| | with scheduler slices of 0.1 ms, twice | 47 of 132; 77 of 130 | 36 to 86 s | none of the first 28 |

The session began anywhere from 1 to 60 s into a late window, so no one step is to blame. Taking the
disk away did not help, and neither did shorter slices. What is left is to use less processor time,
which [the thousand processes](../runs/thousand-processes.md) needed anyway.

The audit used to excuse a window of which such waits took half. That was laxer than the rule, which
speaks of a stall that outlasts the minute, and it now takes one. Of the 218 late windows at 1,200,
39 are excused.

**An opening exchange waited for the disk five times.** The greeting, the opening, the listing, the
choices and the facts each queued behind whatever commit was under way, and a new link seals packs, so
there was always one. Only the last reveals a fact, and the others now leave at once. Two fleets of 15
processes played the first ten hours of `corvid gen --rovers 12 --sols 1 --groups 100 --destroy 0` side
by side, at `time_scale` 500, in a debug build, at a load average of 105 to 120. This was one run.

| opening messages | windows late | of those, not excused |
| --- | --- | --- |
| wait for the commit | 45 of 276 | 2 |
| leave at once | 14 of 278 | 0 |

The handshake and the waits for a processor remain, and were not measured apart. Giving freed room back
also holds up commits, and was the one wait for the disk that went unlogged. It is logged now.

**One late window in 18,000 points to the emulator.** Two runs of ten sols on idle machines each had one late agreement, with no
stall and little waiting for a processor. The host was blamed first, and then the nodes. The report had nothing on either window, so it
now says when a session began after the window's end, and how long the nodes' own turns took. A session starts only when both
of its lanes have shaken hands. The emulator cut the payload lane into chunks sized for scaled datasets, which is 25 bytes at 2 Mbit/s and a
`data_scale` of 10,000, and the handshake's chunks each queued behind the radio's other flows. A scenario of six nodes with a busy
radio made 26 of 40 windows late. The handshake now passes the payload. Both old windows opened such a contact, but they cannot be replayed. The same search found two things in the node: a
sweep that abridged tasks as a contact began, and a lander that spent over 220 ms in one turn on a new plan, which is 44
mission seconds at `time_scale` 200.

**A log can miss a fact.** Twelve of the swarm's cases, with up to 91 faults each, were played on
real processes at `time_scale` 2,500. One reported two differing results that nobody had flagged.
The node's own disk had the flag, and its log did not. It had been killed several times, and a kill
between a commit and its log entry does that. The harness now also asks each submitting node for its
flags at the end. A claim can be lost from a log in the same way, and then goes unchecked. No other
case broke any promise but agreement, whose 60 s are 24 ms at that scale.

**Tokens can arrive without their tasks.** The demo cut a rover off as soon as it held tokens. On a
busy host it had not yet pulled the tasks' definitions, could run nothing, and the demo hung. The
demo now waits for both, and definitions of up to 32 kB travel ahead of their tokens. With a larger
one, a rover's tokens can still wait for the next contact or their lease.

**Planted bugs showed what a scenario must not do.** The first scenario for a skipped batch let the task
finish during the cut. The audit found nothing, rightly: saving the result changed its token again, and
that push carried all that the opening had left out. The scenario now cancels the task instead.

**A thousand forks from one thread are slow.** With a load average over 200, 1,000 nodes were all up
only 24 to 29 s after the scenario's start, though it had been set 15 s ahead. Forking from a pool of
threads had the first 289 up after 10 s. The report now gives this lag. That run played 80 mission
minutes of a twentieth of the reference workload, with at most 30 MB a process and no violation but
the share of excused windows.
