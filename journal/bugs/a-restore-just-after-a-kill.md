# A restore just after a kill

**The problem.** A node is killed, and a plain `cp` puts an old file into its `bytes/`. The start read only the files that were written over 2 s after the last commit.
Since [the shared file is padded](../decisions/what-a-small-item-wears.md#options), one that lacks under 4 KiB also has the right length. So the node went on counting items that it had lost.

**The rule.** A start reads the items in every file that was written after the count of commits, by however little. Where times are whole seconds, an equal time counts too.

The slack had spared a busy node, whose newest file is nearly always later than its last commit. If such a file held a stowed pack, the start read the records of all stowed packs, since nothing else says which lie there.

| Option | Verdict |
| --- | --- |
| Only drop the slack | Argued. Most kills of a large node would then cost a reading of its whole database. |
| Check that a file's last claimed bytes are not zeros | Argued. A copy of a running node can also lack a place in the middle, which was set aside and not yet written. |
| Date the count after every write | Argued. It adds a call to each write, and a kill can still fall between the two. |
| **Read the backups in that file** | Chosen. They name the packs that lie there. If their items verify and cover all that the summary claims in the file, no record is read. |

Freeing room also writes a file, so a sweep now dates the count when it ends. And a start rewrites the count only after it has read those files.
It used to mark the store as a copy meanwhile, so a second kill would have had all of it read.

**Cost.** After a kill amid writes, a start reads the shared file, of up to 64 MiB. It still reads all records if a stowed pack in a later file has its backup in another, as can follow a kill amid a sweep.

**What no time shows.** A file that is replaced before the last commit, or within the same tick of the kernel's clock, is as one that rots under a running node. A read, the scrub and `fsck` find it.

**Tests.** The four in crates/store/tests/store/restores.rs failed before.
