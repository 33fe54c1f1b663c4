# Starting without a free inode

**The problem.** [Four spare inodes](no-inodes-stops-node.md) lasted for two starts, and not for a repair. `fsck` exited 2 on a full disk if the log lacked its index.
SQLite reports a spent quota as a failed write, so the store stopped where it should have spent its reserve. The first three were seen or read in testing, and the last was read.

**Fix.** SQLite keeps its log and index at a stop, so an ordinary start creates no file. The spare inodes, now eight, are given up only when a step finds no room.
After a failed write or opening by SQLite, a trial write beside the database tells whether room was lacking.

**Options that lost.** More spare inodes only put the day off. SQLite's own copy of the system's error needs an unsafe call, and the connection at every place that names an error.

**Wrong guesses.** Keeping the log had been rejected, because `records.db` would not be whole by itself. SQLite empties a kept log at its last close. But that close is not the last
while a lookup's connection is open: a script that reads a stopped node's database found its last commits missing. The committer now empties the log itself.

**Tests.** Five in crates/store/tests/store/full_disk.rs failed before. A real node started five times of five with no free inode, once on a damaged database.
The quota is a filter that refuses writes as one would; no real quota was tried.

**Cost.** 32 kB stay beside a stopped store. A damaged inode of the log now stops a start after a clean stop too, as it did after a crash. A store of 0.3.0 has no spare inodes, so its first start still needs free ones.
