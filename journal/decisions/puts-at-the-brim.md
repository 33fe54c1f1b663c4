# A put that finds the file system full makes room, and tries again

**The problem.** While a node is dead, [released data](sweeps.md) fills the landers to the brim. Two real landers of 200 MB had file systems as large as the manual asks.
With 180 MB reclaimable, five of eight `put --each` of 60 MB were refused in part, with files of 6 MB. So were all that were tried at the brim with files of 200 kB.
A put was also refused just after another program had filled the disk, and just after a start on a full one.

**The cause.** New bytes are written before the node hears of them, and the room of what it deletes comes back up to a second later. A put looked at a count of free bytes
that was up to half a second old. A put of 1 MiB or less, and a batch, never looked.

| Option | Result |
| --- | --- |
| Ask the manual's reader for more slack | It would have to be a second of the fastest put |
| Look at the file system before each write | Not built. Another put or a transfer can take the room between the look and the write |
| **Repeat a write that found no room, once the node has cleared some** | None of eight refused with either size, nor any in the other two cases |

**A wrong first try.** The node is asked again while a put waits, since it may have yet to measure that the disk is full. But its measure left out what it had just deleted,
so it deleted as much again each time: a put of 70 MB took all 162 MB of reclaimable data. The measure now counts the room that is on its way back.

**What is left.** A stream is announced in steps that double, so on a file system that is smaller than `storage` it can clear twice its size: 126 MB for a put of 70 MB.
With files of 200 kB, the second lander once took over 30 seconds to get its copies at the brim, before and after this change. That was not traced.
