# A rover stows

**The problem.** A rover kept every manifest in memory. Its 64 GB hold 2.9 million spectra of 20 kB, and with so many it took 1.2 GB. The goal was 128 MB, or 44 bytes an item.

**The floor** is what does not depend on the items: the program and its threads, at about 45 MB, and the 16 MB filter of stowed names.
On top come the items that links must have at hand. A contact of 90 s at 40 Mbit/s carries 22,000 of that size, which take 9 MB.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Smaller manifests | An item's hash alone is 32 bytes, and its name and the index by name as much again. |
| Keep each pack's head in memory, and read its items on demand | Every walk over the shelf would stay right unchanged, but any that touches items would load them all, and nothing would show which do. |
| Stow what is at rest, as a lander does | Nothing on a cut-off rover is at rest. What is, it deletes. |
| **Stow the raw data that it must keep, once it has over 50,000 items** | A lander's stowed packs that need a repair already take turns in memory, 20,000 items at a time. A rover's backlog joins that line. |

What stays in memory is what a contact carries first, and stowed packs are [woken in that order](#the-order-of-waking).
A pack that may be deleted is woken for good, and so falls under the limit on a rover's cache. The backlog that a rover tells of, and its runway, count the stowed packs.

## Figures

`bench/old_store.py`, one run each at a load of 60 to 140. "Before" is a release build. The others are builds for tests, of which 42 MB are the program's own pages.

| | Before | 50,000 kept in memory | 30,000 kept, as now |
| --- | --: | --: | --: |
| Items | 2,900,000 | 2,900,000 | 600,000 |
| Peak while cut off, MB | 1,170 | 123, as at 1.3 million | 108 |
| Taking the puts, CPU s | 30 | 247 | 33 |
| A start, CPU s and MB | 40 and 1,220 | 7.5 and 92 | 1.1 and 85 |
| Peak while draining to two landers, MB | 1,220 | 162, in a run that was stopped | **140** |

The last column also has the [quicker lookups](an-index-that-checks-itself.md#wrong-guesses). Draining misses the goal in this build, and a release build was not measured.
What makes that peak was not traced. The cache's 30,000 items and the book's new pages are likely parts.

## The order of waking

At first, stowed packs were woken by id. A simulated rover with 60,000 items each of priority 2, 5 and 9 then sent 4,608 of priority 2 while half of priority 9 waited.
Now the lander has all of one priority before any of the next, also after a restart, and if another rover has had them all first.

| Option | Verdict |
| --- | --- |
| Never stow urgent data | Memory is unbounded again, and lower priorities still go by id. |
| Learn the priorities from the manifests at a start | The order is wrong for the minutes that this takes, and a rover may wake just for a contact. |
| Always wake the most urgent | Those that no peer in reach takes starve the rest. |
| **Priorities in the store's summary, and one turn for each pack in a round** | Built. A peer that comes into reach gives another turn to the packs that it may take. |

A pack's room among the 20,000 items counts only those of its rank or above, since less urgent ones that are in a link's queue cannot be stowed.
So each rank can add up to 20,000 for a while. A pack that loses a keeper after its turn waits for the next round or the next peer.

## The price

- Stowed packs leave at no more than 1,000 items a second. A link that is faster fills up with less urgent ones that are in memory.
- Each stowed item costs [a page of the index](an-index-that-checks-itself.md#what-stands-in-the-way): 5.7 kB were written for each of the first 1.3 million. That is over a quarter of a spectrum, and deleting it costs as much again.
- A stowed pack's wait counts from the rover's start, so restarts put off the ways out that open only to old packs.
- Results, pinned copies and the packs under a prefix that is being sealed are not bounded by this.

**A wrong guess:** that the names of a backlog which has outlasted the `silence` could be compared all at once, as they were in memory. That read every manifest in one step, of over a minute.
Now 256 packs join in each look.
