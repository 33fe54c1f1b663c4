# Starting on an old store

**The problem.** A node should answer within a second on a store of 669 sols, and a rover with 200,000 finished plans should have under 64 MB.
A real archive took 6 CPU seconds. **A start still costs what is stored,** at a third to a sixth of the price, and an archive still misses the second.
[A later index](an-index-that-checks-itself.md) took the stowed manifests out of it.

## The stores

A simulated flight of `gen --regime year` wrote out each node's records, and a script made real stores of them, with sparse files for the bytes.
No flight reached sol 669 in time. So the stores "of a year" are those of sol 112, with the stowed packs and pages repeated under other ids:
7,600 packs and 261,000 pages for the lander, and 233,000 packs, 295,000 pages and 184,000 files for the archive. Their ledgers are only 112 sols old.

All times are of one or two starts with a warm page cache, on 32 cores at a load of 70 to 110. A cold disk was not measured.

| CPU seconds until the first answer | Lander of a year | Archive of a year |
| --- | --: | --: |
| Before | 2.2 | 6.2 |
| One pass over each table and index, the book compared by blocks, and gaps found by sorting | 0.59 | 3.0 |
| Short first pages of names, and four threads to list the files | 0.33 | 1.9 to 2.3 |
| The same, in seconds by the clock | 0.33 to 0.67 | 1.7 to 2.3 |

On the unaltered stores of sol 300, a rover answers after 0.10 s, a lander after 0.3 and an archive after 0.9 to 1.0. Through a proxy of 250 kbit/s,
a restarted rover and lander had both caught up after 0.8 s and 11 kB of messages, and so had the lander and an archive. All three were written out at one moment,
so that shows what age costs, and not what a long absence does.

## Options

| Option | Verdict |
| --- | --- |
| Trust a stored summary of the stowed packs and pages, and check the rest after the start | The only level one. Argued and not built. The node would write to a database, and answer from an index, that nothing has checked. Every commit would have to keep the summary, and the core still goes through each stowed pack. |
| SQLite's `quick_check` alone | It passes an index that lacks a row or is out of order, which hides a name. |
| **`quick_check`, and a scan of each index for its order and a sum of its entries** | Built. Every check still comes before the first word. A store that does not pass gets the old check, which names the damage, as does `fsck`. A test harms every page in 40 ways and compares the two. |

The book was asked about each page in a transaction of its own. Now the checksums of each 64 packs' pages are summed on both sides, and only a block that differs is gone through.

**A wrong guess:** that the store was all of it. On a lander of sol 300, half of what was left was the engine's first step, which read 512 names for each released prefix.
Most have none left.

Of the archive's time, a third is the listing of its files, a third the rows, and a fifth the core, which goes through the stowed packs twice.

## Finished plans

| A real rover with 140,000 filed plans | First answer | Peak | Of that, not the program's own pages | Peak with a peer |
| --- | --: | --: | --: | --: |
| Before | 0.57 s | 74 MB | 43 MB | 74 to 79 MB |
| Cards are loaded a volume at a time and kept out of panels, and a first contact shares the cabinet's table | 0.30 to 0.42 s | 64 to 66 MB | 32 MB | 68 to 73 MB |

With 50,000 it has 45 to 48 MB. So 200,000 would take 70 to 77 MB and about 0.6 s, which misses the aim for memory. Level memory needs the
registers of names on disk, which [filing](filing.md#options) weighed.

These are starts after the one that filed the plans. That one, with 30,000 plans still to file, took 6 to 16 s and about 215 MB before these changes, and was not measured after them.

## `usage` and filtered `ls`

These cost the whole store too, and no change to the search can level them. Sizes, times and attributes are only in the manifests, so `Catalog` reads that of every stowed pack under the prefix.
They need totals by folder and an index by time and attribute, written in the commit that stows a pack and checked like the rest. That was read from the code, and not built.
