# The book of names

Since then, [lost pages are copied back](pages-are-copied-back.md), and [the list beside the keys and the wait of a seal](../bugs/one-sign-for-two-histories.md) have changed.

**The problem.** A node had three stores of what it had deleted. All were in memory, so each had to forget.

| Store | Held | Forgot | What followed |
| --- | --- | --- | --- |
| `departed` | A node's own raw names, with 32 bits of each hash | After 40,000 names | A prefix that filled slowly was sealed short, with no fault. Seen on real nodes |
| `remains` | Released raw names on a lander, with 64 bits | Four sols after all nodes were in touch | A name that was used again was not flagged |
| `prints` | Deleted results, with 64 bits | The same | A late duplicate was not compared |

While a node was dead, or if a lander restarted every three sols, the last two never forgot, and grew in memory instead.

**The rule.** Nothing is forgotten. A pack that leaves gets a *page*, in the commit that deletes it. Puts, plans, arriving packs and seals ask the book.

## Where it lies

| Option | For | Against |
| --- | --- | --- |
| Pages and index in `records.db`, as for stowed packs | Least code | A start checks every index. That was measured before at 8.6 s for 2.4 million rows, so about a second more for each sol of a lander |
| Pages and index in a file of their own, as first designed | A start reads none of it | Two commits must be ordered. The file needs its own reserve, checksums, salvage and `fsck`, and a copy in an ordinary dataset to be rebuilt from |
| **Pages in `records.db`, index in `book.db`** | A page has the commit, checksum, reserve and repair of any record. The index is only a cache, so no commit waits for it and a broken one is deleted | A start still reads every page once |

The index is ordered by name. An 8-byte hash as its key would be smaller, but each entry would then dirty a page of its own, and a seal could not list a prefix.
A page that the index has not taken, as on a full disk, stays in the node's memory. The store puts one page's lines in again every few seconds, in case one is gone, and [each line has a checksum](../bugs/rot-in-the-books-index.md).

## Fingerprints

They are the whole hash, and for raw data say whether it is a folder. 128 bits would have done, but old stores and ledgers have a 64-bit digest *of the whole hash*, which half a hash cannot be compared with.
That digest and 128 bits are 24 bytes, against 32. Two fingerprints match if they agree in all that both tell, which is not transitive, so it is a method and not `==`.

## After a wipe or restore

[No node in reach may know](../bugs/k24-short-seal-after-a-wipe.md) that a pack existed. So the maker lists it beside its keys before it first offers it. A listed pack that is neither on the shelf nor in the book is missing.
That one rule also covers a page that damage took.

- Listing at the first offer, and not when the pack is closed, means that a backlog which never left holds no seal up. It also proves that a pack which rotted had no other holder, so a seal [leaves its names out](../bugs/seal-lists-rotted-frame.md).
- Only the last pack's id would not do: an earlier start's pack can be with an absent rover while the last is on a lander. Nor would a count, since a standby takes a number and never leaves.
- With no known holder, the seal waits for two sweeps or one `silence`, counted across restarts. With a known holder it waits for that node, as before: the list is then known to be short.

## What it gained and cost

Simulated, with ten rovers and a dead one, 2,000 frames each a sol, and all released after two sols. The figures are of the largest lander, from the `growth` example, which weighs a node started on that disk.

| Sol | 4 | 8 | 11 | 14 |
| --- | --: | --: | --: | --: |
| Heap before, MB | 6.5 | 13.8 | 20.7 | 27.9 |
| Heap after, MB | 1.4 | 0.7 | 0.7 | 2.2 |
| Records before, MB | 14 | 20 | 23 | 26 |
| Records after, MB | 20 | 37 | 49 | 59 |

The heap grew by 2.1 MB a sol, and now follows only the manifests in memory. A real node adds SQLite's caches, which are fixed. Tasks on time were 96.1% in both, and both audits were clean.

On a real store with 2.4 million names in 60,000 pages, in a test build on a busy machine:

| | |
| --- | --: |
| Disk | 248 MB of records and 109 MB of index: 150 bytes a name |
| Opening the store | 0.86 s |
| Making the index again | 10 s |
| A name that is not there | 4 µs |
| One that is | 20 to 24 µs |

A lander of the reference fleet deletes about 200,000 names a sol. By arithmetic that is 11 GB of its 8 TB after a year, and 26 s more for a start, against 8 GB of memory before if a rover was dead.
If that start matters, move the pages out of the table that a start reads. A roll takes 41 bytes a name in place of 8, and each raw pack costs its maker one more `fsync`.

## What is left

- A wiped node's seal leaves out names that were released before the wipe, and is flagged once a keeper hears of it. Publishing those rolls unasked would put a rover's whole history into every ledger.
- Each keeper has its own page, and a lost one is not copied back. A fingerprint is gone once every node that deleted the pack has lost its disk. The design's copy in a reserved dataset was not built.
- A frame that was offered, reached nobody and then rotted, or that rots after the seal, is still listed. Its readers wait until it is put again.
- A restore that includes the keys cannot be noticed, nor can the loss of a pack that was last offered before the upgrade.
- What 0.4.0 had forgotten stays so. The design asked for `--partial` on every later seal of such a node. It is asked only for a prefix with a name among the oldest 10,000 that were left, as before, and the keepers flag the rest.
  On real nodes, a rover of 0.4.0 with 80,000 puts behind it was upgraded, refused that prefix, and sealed four later ones whole.

**Deleted:** `names/departed.rs`, `names/remains.rs`, and the store and expiry in `names/prints.rs`. `names/old.rs` reads their records once.
