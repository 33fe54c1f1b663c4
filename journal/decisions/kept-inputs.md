# A large input is laid out once

## The problem

Every run copied its inputs, and above 16 MiB to the disk. With a frame and a shared map of 150 MB, a run wrote 154 MB and took 430 to 440 ms of processor time.
A model that measured real sizes computed 100 GB a sol for each rover's 64 GB of flash. The aim was under 1 MB and 30 ms.

## Options

All but the last were argued. A trial had linked one copy into every run, with no eviction and no check.

| Option | Verdict |
| --- | --- |
| Mount the store's file | Nothing is written, even once. But a map that crossed several contacts lies in several files, and a folder is an archive. It must be read-only, and programs may write to their inputs. |
| One copy under an overlay | SQLite opens its file to write, which copies it up: into the task's memory limit, or onto a disk where its side files could fail unseen. |
| Keep it in memory | The kernel could not take that back, and no node has set it aside. |
| Trust a check for 100 times as long as it took | Programs were checked so, and rot gave accepted results. |
| **A copy that one run has at a time, checked before each use** | A run sees what it saw before, with or without namespaces. Two slots that read one map keep two copies. |

The check is a CRC-32 of the bytes that the store verified, so a folder is packed again for it. It guards against rot, and a task's changes show in the time of change too.
A copy that fails is laid out again, and no run is lost.

A test of earlier rules caught one mistake. A task had given the runner's folder a default access list, and the kept file inherited its mode. Files are now reset as they are lent.

## Figures

Three real nodes on an idle machine. The first run on each lays the map out, and is counted. The new rows are one run each.

| For each run | Written | Processor time |
| --- | --: | --: |
| 0.6.0, three times 30 runs | 154 MB | 438; 438; 429 ms |
| Kept, 60 runs, checked by XXH3 | 7.6 MB | 82 ms |
| The same, 600 runs | 0.8 MB | 58 ms |
| Checked by CRC-32, 600 runs | 0.8 MB | 61 ms |

So the writes meet the aim, and the time is twice it. My guess that the sum was the limit was wrong, since the faster one gained nothing.

## What a second model found

It changed, cut, renamed, mapped and deleted a kept file and folder on a real node, as root, as `nobody` and without namespaces. It also planted rot and shared a map between two slots. Every later run read the true bytes.

But a put was refused that fitted without the copy: 323 MB could be freed, of 340. Copies were trimmed only every five seconds, and only to a quarter of the room.
Now a put that could need their room deletes them, and waits until the node has measured its disk again. A copy that a run has is not counted, like its other files.
To hide copies from the node would have been simpler, but a store that is full of spare packs would then exceed its `storage` for good.

## Large writes

A later profile had 28 of about 60 ms in `read`, and 3 in the sum. A fifth of that `read` was spent finding pages: the copy had been written 8 KiB at a time, and Linux caches a file in parts as large as its writes.

| A bare loop over 150 MB, ms | To write | To read and sum | To map and sum |
| --- | --: | --: | --: |
| Written 8 KiB at a time | 88 | 20 | 21 |
| **256 KiB** | 29 | 14 to 15 | 12 |
| 2 MiB | 275 | 14 to 16 | 6 |

With writes of 256 KiB, three times 300 runs took 57, 56 and 57 ms each, against 76 and 76. A third trial of the old build was cut off by its time limit. These are builds of the test profile at a load of over 100, and differ in other work too.
[Release builds on a quiet machine](../runs/costs-at-real-size.md) took 45, 46 and 47 ms, against 428, 435 and 445 for 0.6.0.
**The floor** is that reading, and about 5 ms, computed, for a frame's hash and copies and a shell. The aim of 30 ms is still not met.

## What is left

- The check reads the whole map. In a profile on a busy machine, that was over half of all time, and the kernel's copy half of that. A mapping would spare the copy, but a bad sector would then kill the node.
- A run that is stopped loses its copies. One file of a large folder, and many inputs of under 1 MiB, are copied for each run.
- `ln` of an input still fails, and `mv`, `rm` or `sed -i` of a large one, since they lie on mounts of their own.
