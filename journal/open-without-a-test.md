# Open faults that have no test

Testers and developers that are models saw or read these. None was fixed, and no test shows them.

| Fault | How it is known |
| --- | --- |
| A node kept under 1 MB on its disk after everything had been released. It may be a partial transfer | Seen twice |
| Two full landers [keep released data](full-landers-deadlock-releases.md) whose packs are over about 4% of a disk, or if both keep many results for others | Read |
| Retries [are sent again in each short contact](one-sided-level-jams-link-for-good.md) until their receiver is level | Read |
| A node [does not start with no free inodes](no-inodes-stops-node.md) the third time, or the first time after 0.3.0 | Read |
| `fsck` exits 2 on a full disk if the log is there without its index | Seen once |
| A node with a damaged database does not start on a disk with no free inodes | Seen once |
| A cut exchange [can still jam short contacts](cut-contact-relists-all-for-good.md) if more than 16,000 shards would have to be listed again | Read |
| Java [has no `/tmp`](runtimes-need-closed-paths.md) on a node whose data lies under `/tmp` | Seen |
| A rover [ran a repeat an hour early](wrong-wall-runs-repeats-early.md) while its wall clock was a day slow and a lander's a day fast. It was not traced | Seen once |
