# Where bytes live

## The problem

A node must fsync bytes before it acknowledges them, for items from 100 bytes to 2 GB. It must start
on a full or damaged disk, and give room back at once. Prototypes measured before the build ruled
out the obvious layout: a file for each small blob managed 4,000 a second, and the target was
18,000. They also chose SQLite for records (7 MB of memory at 2 million records, against 187 for
fjall and 251 for redb, and it alone recovered from a full disk).

## Options

Only the last was built. The other two were set aside by argument.

| layout | why not |
| --- | --- |
| Small items as SQLite blobs | One fsync a commit, but a full disk then fails the *commit*, which takes the node down, where it should fail one put. The database grows as large as the data, so checking it at each start, or rebuilding it, costs as much. Deleting gives nothing back to the file system. |
| A file for each pack | A create and a folder fsync for each pack, and a large item is copied from where it was staged. |
| **Shared files for small items, a file for each large one, and a row that says where each pack lies** | Two fsyncs for a commit that has bytes. Chosen. |

Bytes are written once and never moved. Appending, renaming and deleting a pack are changes to a
row, so they are atomic with the step's records for free.

## Salvaging manifests

Zeroing 8 KB of the database loses a few dozen rows, or all of them if it hits the table's root.
Peers can supply tokens again, but not the manifest of a pack that has never left its rover: its
bytes would be intact and nameless. So each whole pack gets a spare manifest among the bytes. It is
not synced for its own sake, so it costs no fsync. The test zeroes 8 KB at steps through the whole
database, and every pack comes back each time.

An open pack has no manifest yet, and a cut-off rover can hold one for hours. So each commit also
writes the items that it adds to one, with where their bytes lie. Two other ways were set aside by
argument. A header before each item would have to be written before the node has given the item its
pack, and would break up every pack's layout. A file of its own for these spares would need a third
fsync. In the shared file they ride on the fsync of small items.  In seven alternating
runs on a busy disk, the median commit of one 1 kB item took 5.4 ms with spares and 5.8 without, and
that of 32 items 7.0 and 6.5. Runs differed by more than that: from 4.2 to 8.6 ms.

A repair lays the items that verify end to end again. Before, the items after a lost row were dropped
with it, since their offsets were unknown.

SQLite takes a break in its write-ahead log for the log's end, and says nothing. The store reads the
log first: a bad frame with a later transaction after it cannot come from a crash.

## Showing that the fsyncs are there

A kill leaves the page cache, so the kill test passes with no fsync at all. The power-cut test runs
the store on ext4 in an image file, and copies the image before unmounting. It passes 25 cuts. Two
planted bugs each fail it and pass the kill test: no sync of the bytes, and `synchronous=NORMAL`.

## What went wrong

- **A full file system was a trap.** Bytes are staged before the core hears of them, so on a full
  disk a put failed in the driver, the core never saw a reason to evict, and nothing would ever have
  changed. The core now evicts ahead when the file system is smaller than its allowance.
- **The first benchmark saved nothing.** A lander keeps 5% of its storage for itself. Of 8 TB that
  was more than the whole test disk, so it offered its peers no room. The share is now taken of the
  smaller figure. That fix shrank the room that the first one clears, the full-disk test caught it,
  and the room is now at least a quarter.
- **A repair could lose its own reason.** Opening SQLite erases the signs of a broken log or a
  missing database. A repair that then failed would have been followed by a clean start that freed
  the unclaimed packs. A marker file now outlasts it.
- **A start trusted the page cache.** A commit that was written and not synced before a kill is
  recovered by SQLite like any other. Each start therefore checkpoints before the node speaks.
