# An index that checks itself

**The problem.** With 2 million datasets, a lander's start, `usage`, and `ls` by time or attribute took 3 s each, and ten times that for ten times the store.
[An earlier page](starting-on-an-old-store.md) had set a stored summary aside, because the node would then answer from an index that nothing had checked.

That objection was to SQLite's indexes, which do not notice a flipped bit. It also held for a running node, whose index was checked only at its last start.
So the index is now a B-tree of our own, whose nodes are rows with checksums. A parent names each child, so a lost row is an error and never an absence.
Once every read checks itself, a start has no need to.

## Figures

These are the medians of [three runs of release builds on a quiet machine](../runs/costs-at-real-size.md#full-stores), on tmpfs. Packs have 16 items.

| Datasets | Before: 200,000 | 2,000,000 | Now: 200,000 | 2,000,000 | Floor |
| --- | --: | --: | --: | --: | --- |
| `usage`, s | 0.21 | 2.4 | 0.001 | 0.001 | One call: 0.001 |
| `ls --since`, no match, s | 0.20 | 2.0 | 0.001 | 0.001 | The same |
| `ls -a`, no match, s | 0.21 | 2.1 | 0.001 | 0.001 | The same |
| Start after a stop, s | 0.25 | 1.8 | 0.06 | 0.10 | An empty store, and the list of files |
| Start after a kill, s | 0.25 | 1.9 | 0.07 | 0.10 | |
| Database, MB | 38 | 394 | 31 | 322 | |

The searches' gain is the tree's alone, and the start's is that of the summary and the separate table.
In a build for tests on a loaded host, the first start converted 2 million in about a minute, wrote 3.9 GB, and left 418 MB, of which 100 were free. No larger store was timed.

## Options

Only the chosen ones were built.

| For | Option | Verdict |
| --- | --- | --- |
| `usage` | A table of totals by folder | A write for each level of each name, and a prefix need not end at a folder. A lost row is a wrong total. |
| | **A sum beside each child in the tree of names** | Any prefix costs two paths, and each folder below it two more. |
| `ls` by time | An index by time | Pages go by name, so each would sort all matches. |
| | **The earliest and latest time beside each child** | Exact for `--since` or `--before` alone. A narrow span among names that have nothing to do with time reads the index, though no manifest. |
| `ls` by attribute | A Bloom filter beside each child | It costs no write, but fills up near the root, so the search stays linear. |
| | **A tree by attribute and then name** | Several attributes and a time take turns at skipping ahead. It is ordered by text, so that counters share leaves. An attribute with random values costs a page for each item. |
| A start | A summary written at a clean stop | Landers are killed too. |
| | Skipping ranges of keys in the one table | To know that no vote is missing then takes a sum that every commit writes. |
| | **A second table, and a summary that follows it in the same transaction** | The records get the same check as before, and an ordinary commit writes nothing more. |
| The tree | A child's checksum in its parent | It would notice a stale node too, but write a path for each item instead of a leaf. Stale pages come from restores, and those get the whole check. |

A wrong summary could free stowed bytes. So the places that it lists must add up to its totals of bytes and backups, which are in other rows, and must lie in the files.
If not, the start recounts. It also does on a database of up to 16 MiB, where that is cheap.

## Wrong guesses

- **That a lookup of 25 µs would not matter while the Bloom filter fills.** The lander of the gauge has nothing in memory. A rover with 70,000 items there took 7.5 CPU s to start,
  since each name is looked up several times. An answer is now remembered until the filter is whole, and a leaf is read without copying its keys.
- **That a search's failure already stopped its answer.** That held only on the node's thread. `usage` runs beside it, and would have given a short total before the node started again.
- **That a commit fits in the reserve.** Each item that joins or leaves the index costs the log a page. A lander of 200,000 datasets that was upgraded with 2 MB free or less
  failed every commit that stowed, and started again without end. Deleting 20,000 stowed items at once failed too. Now a commit without room stows nothing,
  and first moves the packs that it deletes back among the records, one transaction each. That changes no fact, so the commit itself is still all or nothing.
- **That the scrub finds a rotten stowed row soon enough.** `fsck` named the damage, a restart did not repair it, and every backup failed its check for up to 7 sols.
  The rows are now read after the index, beside the node's work.

## What stands in the way

- **A start lists every file,** to notice a restore and to free what a crash left. That was 3 µs a file on [the archive of a year](starting-on-an-old-store.md), and at full size each pack has one.
  The gauge's packs share files, so it does not show this. A lander with 220,000 files would need 0.7 CPU s more, and an archive that releases nothing over a minute after 669 sols.
- **The core still weighs each stowed pack at a start.** That is most of what the two sizes differ by: 0.04 s, or 0.4 µs a pack. Going by runs of equal tokens would level it.
- A start still reads the book's pages and the filed volumes.
- **The tree by hash cost a page for each item,** in the log and again in the database, as the old index did. A lander wrote 6.2 kB for each item that it took in and stowed at 2 million, and before 9.2 kB at 3 million. Those are not the same stores.
  Holding 250,000 new keys in memory and writing them in order should cut that 25 times for stowing, but not for deleting. That was worked out and not built. [A trie](what-stowing-costs.md) has since replaced that tree.
