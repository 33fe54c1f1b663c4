# What a large item costs the processor

## The problem

A put that went to two landers took the rover 4.6 CPU seconds a GB, and receiving took 2.7. The aims were 2.0 and 1.3, against floors of 1.4 and 0.9. **Neither is met.**
On [a quiet machine](../runs/costs-at-real-size.md), the rover took 5.06, 5.23 and 4.94, against 6.15, 5.33 and 5.99 for 0.6.0. A lander took 2.79, 2.59 and 2.54, against 4.62, 2.43 and 2.74, which shows no gain.

## The floor

Those floors counted the hash, the cipher and the write. A profile of `bench/run bytes`, with items of 4.1 MB, shows what else no design with a socket and the page cache avoids.
It is of a virtual machine with 32 cores at a load of over 100, and includes the profiler. On loopback the sender also pays for the receiver's TCP.

| CPU s a GB | The rover | A lander |
| --- | --: | --: |
| Sockets: one in and two out; one in | 1.72 | 0.30 |
| BLAKE3: the put and each reading; once | 0.58 | 0.26 |
| AES-GCM | 0.39 | 0.20 |
| Writing to the page cache, and syncing | 0.68 | 0.51 |
| Reading from it | 0.25 | |
| **The floor** | **3.6** | **1.3** |
| Copies, chiefly within rustls | 0.28 | 0.17 |
| The engine and the writer | 0.58 | 0.55 |
| All the rest, in which no function has 1% | 1.5 | 0.7 |
| All, in the build of the last row below | 5.9 | 2.7 |

So the rover is within twice its floor, and a lander at about twice. The aim for the rover lies below its floor on this machine.

## Options

One release build with [switches](what-a-small-item-wears.patch), in three rounds, as the load fell from 140. Compare only within a round.

| CPU s a GB | The rover | A lander |
| --- | --- | --- |
| Before | 5.88; 5.71; 4.95 | 2.88; 2.77; 2.32 |
| With [fewer flushes](what-a-small-item-wears.md) | 5.87; 5.39; 4.89 | 2.90; 2.49; 2.37 |
| And the sender's buffers are used again | 6.28; 5.61; 4.94 | 2.93; 2.50; 2.41 |
| **And bytes that are cached are read on the thread that encrypts them** | 5.41; 4.39; 4.24 | 2.76; 2.18; 2.26 |
| And TLS encrypts a whole chunk for one system call | 5.09; 4.50; 4.48 | 2.67; 2.23; 2.29 |
| That, and 64 KiB are read ahead of TLS | 5.62; 4.48; 4.50 | 2.88; 2.20; 2.29 |
| That, with 256 KiB | 5.72; 4.27; 4.66 | 2.95; 2.13; 2.34 |
| A whole chunk, and the receiver writes on the thread that decrypts | 5.50; 4.48; 4.55 | 2.43; 2.01; 2.01 |

The bold row was chosen, and takes the rover 8, 23 and 14% less than before. It asks with `RWF_NOWAIT`, and takes the usual trip to a disk thread if the bytes are not there. Downloads by clients read the same way.
On Btrfs that call can still wait, since reading ahead looks up checksums: with a disk whose reads hung, a sending thread stood in it. On ext4 none did. Two links outlasted a hang of 11 s on both, and longer ones were not tried.
Buffers that are used again gain nothing that shows here, and stay because `memset` had 0.2 in the profile.

My wrong guess was that rustls, which reads 4 KiB at first, made far too many system calls. It reads a whole record once its buffer has grown, and a buffer beneath it only adds a copy.
Writing on the decrypting thread gains a tenth. But ext4 cannot be asked whether a write would wait, so a slow disk would hold up heartbeats.

## What stands in the way

These were argued, and not built.

| Option | Why not |
| --- | --- |
| TLS in the kernel, with `sendfile` | The sender would no longer check what it sends, and a kernel without the module needs a second way |
| One reading and hash for both landers | They ask at different times on real links. It would save 0.3 |
| Chunks of 1 MiB | A quarter of the trips between threads, for four times the memory of each of a hub's sessions |
| `O_DIRECT` | A relay would then read from its disk what it passes on |

A real radio brings packets of 1,500 bytes, each of which can wake the receiver. That was not measured.
