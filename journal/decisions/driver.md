# Driving the core without waiting for the disk

## The problem

No fact may leave a node before it is fsynced. With eight nodes on one busy disk a commit took
2.2 ms on average, so a loop that waited for each would take fewer than 500 steps a second.

## The design

The engine thread applies a step's writes to the store's index in memory, and goes on. All that
could reveal the step (messages, notices, answers) goes to the writer thread, which commits and
then lets it out. There is no other way out, so the rule is kept in one place. Steps that arrive
during a commit share the next, and only the last write to each record is encoded.

A failed commit ends the whole start: links, tasks and memory. Retrying is unsafe, because after a
failed fsync Linux reports the next one as a success. Restarting takes the path that a crash takes,
which is tested far more than any recovery path could be.

[bogging-down.md](../bugs/bogging-down.md) replaces the single queue with a gate that knows what each message
reveals, and takes payload out of the commit.

## Transfers

Requests and chunk lengths go on the message lane, and only dataset bytes on the payload lane.
Announcing a whole pack at once would save a few bytes, but a sender that finds rot halfway could
then only end the session.

Manifests have a hash for each item and none for chunks, so a resumed item cannot be checked from
its middle. Hashing the stored part at the start of each contact would cost a 2 GB item a pass over
the disk in every 90-second contact. Each side instead reads such an item once more when it ends.
The price is that one bad bit costs that whole item again.

## Measurements

All on a shared 32-core machine, whose load average was 40 to 300. The
figures varied more with that load than with any change below.

| tried | result |
| --- | --- |
| 4 MB items, as first built | 519 MB/s, and 62 MB of memory on the sender |
| the same with `MALLOC_ARENA_MAX=2` | 31 MB, so the memory was the allocator's, kept for each of up to 16 disk threads |
| 4 disk threads, and 256 KiB in place of 1 MiB buffered before an item gets a file | 26 MB; kept |
| letting writes that nobody waits for linger 50 ms | 0.93 commits a task against 0.96, at different loads; 2,100 and 3,300 results/s against 2,100 and 6,100. No gain shown, so removed |

## Misses

- The target for tiny results was 9,000 a second on eight nodes. The best run gave 6,100, at a load
  of 79 and 0.55 ms of CPU a result. A profile of a slow run put 31% of the CPU in links and task
  plumbing, 30% in the writer, 25% in the core and 13% in the wardens. In this fleet of equals a
  node that was not the submitter still held 85% of all results, which is the first thing to cut.
- Items of 1 kB pass 18,000 a second only in batches. One to an HTTP call gave 7,500 at best, at a
  load above 100.

[raw-speed.md](raw-speed.md) follows both up on an idle machine.
