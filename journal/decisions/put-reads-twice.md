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

## A file that stands still

A timer ran `put --each` while a camera was between two writes. Half a frame was bound, and the whole one was then refused.

| Option | Result |
| --- | --- |
| Search `/proc` for writers | Sees no other user's processes, and no other container's |
| Wait until every file is some seconds old | Delays each urgent put, and misses a writer that pauses for longer |
| **A read lease** | Chosen. The kernel refuses it while any process can write. It needs the file's owner or root, and NFS and SMB refuse it for other causes |
| **Age, where that says too little** | Chosen: 10 s without a lease, and 2 s for what is found in a folder, since its writer may open it anew for each part |

A writer is waited for 2 s, since a child that has yet to `exec` holds its parent's files. The cost is those 2 s for a fresh folder, and that a temporary file must be closed before it is put by its path.
Nothing shows a writer that closes the file and pauses for longer. NFS and SMB were not tried. The tests are in crates/corvid/tests/planner/data/feeding.rs.

`--number` keeps a list on disk. A file's place in the sorted folder changes when old files go, and the node forgets the attributes of data that has left it.
A tester that is a model found that blank lines, spaces or bare carriage returns in the list renumbered files, and that a line which a full disk had cut short took a number. A power cut in that write can still skip one.
Another user's files whose times lay ahead were each watched for a further 10 s, one after another.

## Closed input

Rust puts the null device in the place of a closed standard input, so `/dev/fd/0` read as empty. The check went by the
path's spelling. Comparing inodes alone would also refuse `/dev/null`, which is how to store empty data. So the stand-in is
first replaced by a pipe that no other path leads to.
