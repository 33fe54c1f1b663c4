# Why landers bogged down

## The problem

Twelve one-core machines took 100 tasks and 15 puts a second. After the three landers' disks had been
held to 100 operations a second for two minutes, the fleet did not recover. `benches/load` reproduces it
with 3942560, in plans of ten tasks, with the fault from 120 to 240 s:

| due at | median from submit to accepted | tokens behind |
| --- | --: | --: |
| 100 s | 0.3 s | 0.1 s |
| 190 s | 19 s | 1.8 s |
| from 210 s on | most were never accepted | 12 s at 250 s, 94 s at 350 s |

## The cause

The first guess was the writer: every message waited for one commit of all pending payload. That was
wrong. Tokens were never more than 2.3 s behind while the disks were slow, and fell behind only *after*
they were fast again. Four minutes after the fault, a lander's engine still used a whole core, and
95% of that went on matching names against each of 3,400 plans. The slow disk only built the backlog.
Each result in it then cost a pass over all plans, and new plans came faster than the backlog shrank.

## What was changed, in order

The CPU figures are of `sim --jobs 1` on four nodes that take one plan of four tasks a second, on a busy
machine. They vary by about a fifth.

| change | what it gained by itself |
| --- | --- |
| `node/directory`: plans by the prefixes of what they make and read. A new plan looks up its own names, if they are fewer than the stored items. The API compares a plan only with those that could clash | Ten times the plans cost 10 to 12 times the CPU, where they had cost over 25 times. On the machines, tokens were at most 2.8 s behind with 19,000 plans. But the median was still 38 s soon after the fault |
| Small plans have 256 turns in the API, where they shared four with batches | A turn lasts a commit, so a slow disk took five plans a second on each lander. The median under the fault fell from 86 s to 15 s, and the backlog after it went |
| Plans share lanes once 64 are open, and chores rest 10 ms for each open plan (measured together) | 5,000 plans that all wait for inputs: from over 100 s to 11 s |
| Chores also rest 10 ms for each pack that has yet to travel | Found by the test `many_plans`: with one lander no pack drains, and each round swept them all. Late plans had cost 3 to 5 times as much as early ones |
| The rest for an open plan is 40 ms | 10,000 waiting plans against 1,000: from 16 times to 11.7 |

In the end, 10,000 plans against 1,000 cost 8.9 times the CPU with shared inputs, 10.2 times in a chain,
11.8 times with an input each, and 11.7 times when all wait.

An *outline* is every name of a small plan, or 16 prefixes of a large one. The literal head of each
template would have been smaller, but plans that differ only in a range (`out/{i}`) or after a hole
would all have collided. Rounding every small plan's deadline was tried first. It moved the deadlines of
fleets that have a handful of plans, for nothing, so it now applies only in a crowd.

## One gate

The simulator held jobs and fetches until a sync and never let writes linger, and the daemon did the
opposite. Both now use `io::gate`. It numbers the steps, and holds a message for the last step that wrote
one of its shards. Messages to one peer keep their order: a `Status` that overtook the facts before it
would find the peer not yet level, and clocks that overtook a result would invite a claim. Records of a
kind that the gate does not know hold every fact back. The first version ignored them, and a new kind of
record slipped past it within minutes.

Payload is synced before the node hears of it, so a commit syncs only SQLite. Letting small outputs ride
on the commit was built first, and `tests/stuck_sync.rs` showed one output stopping all of a lander's
tokens. But a job that waited for its output's sync would hold its slot, so `Event::Exited` frees the slot
first. This was not what bogged landers down, and its gain on the machines was not measured by itself.

`Saved` notices first lingered, because a status message no longer forced a commit. The end of a trickle
was then saved after 1 s in place of 0.15 s, so they now call for a commit.

Throughput fell at first. These are single runs on a two-core virtual machine whose speed varied by half,
of 3942560 against a build that also had other changes:

| | 3942560 | after |
| --- | --- | --- |
| 1 kB items a second, 500 to a call | 84,000; 69,000 | 61,000; 67,000 |
| The same, one to a call | 14,900; 10,200 | 7,800; 9,800 |
| 4 MB items, MB/s | 170; 192 | 163; 169 |
| Tiny results a second | 1,016 | 797 |

On a busy 32-core machine, single items took 13 to 20% less CPU than before, so any loss there is in waiting,
perhaps for the extra trip to a syncing thread. For tiny results, the driver's threads took a quarter less CPU
and the engine twice as much, much of it in the agenda. [The causes](../decisions/raw-speed.md#new-features-slowed-small-work)
were found later.

## The result

Two runs with plans of two tasks, 10,000 of them before the fault and 23,500 in all. Times are real, on
virtual machines that shared their hosts.

| | first | second |
| --- | --: | --: |
| Usual p99 from submit to accepted (the median of 5 s spans) | 0.6 s | 0.45 s |
| Worst p99 under the fault | 24 s | 25 s |
| p99 in the span that holds the 15th second after it | 0.88 s | 0.65 s |
| Worst p99 in the 25 s after that span | 0.73 s | 0.97 s |
| Tokens behind, at most | 4.6 s | 4.2 s |
| Three rovers cut off for 60 s: their items saved after the healing, within about | 3 s | 3 s |

Single spans reached 1.0 s before the fault too.

## What is left

- Sealing a prefix goes through every item in memory, so a seal for each of 5,000 plans cost 24 s of CPU
  against 0.7 s for 500.
- Listing all plans, the metrics, `why` for an absent input and a change of a panel's term each go through all
  plans once.
- Plans of over 4,096 names that share their templates' heads are still compared one by one.
- A scenario's plans are checked as one, so `sim` refuses 10,000 plans that share one template's head.
- SQLite's checkpoints still run on the writer's thread.
