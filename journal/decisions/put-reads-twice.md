# A put reads its file twice

**The problem.** A file that was opened for writing again while `put` read it was stored as its first 1.3 MB, with exit code 0.
A name is bound for good, so the real bytes were then refused. Python stored mixtures of old and new.

| Option | Result |
| --- | --- |
| Compare size and times before and after | Misses a write through a mapping, one long `write` that began earlier, and a writer that sets the time back. A test shows it. |
| Read twice, and compare hashes | Misses a writer that appends during the first reading and then pauses. |
| A lease, or inotify | A lease needs the file's owner, and neither sees another machine's writes. |
| **Both of the first two** | Chosen. It is one rule for a file, a folder, `--each` and redirected input. |

The first reading comes before any byte is sent, and the comparison before the body ends, so a failure binds nothing.
It costs the client one more reading and hash of each file, which was not timed.

Nothing can show that a file which stands still for both readings is finished.

## Closed input

Rust puts the null device in the place of a closed standard input, so `/dev/fd/0` read as empty. The check went by the
path's spelling. Comparing inodes alone would also refuse `/dev/null`, which is how to store empty data. So the stand-in is
first replaced by a pipe that no other path leads to.
