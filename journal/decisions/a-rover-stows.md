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

These are the medians of [three runs of release builds on a quiet machine](../runs/costs-at-real-size.md).

| Items | Before: 600,000 | 2,900,000 | Now: 600,000 | 2,900,000 |
| --- | --: | --: | --: | --: |
| Peak while cut off, MB | 288 | 1,164 | 102 | 106 |
| Taking the puts, CPU s | 6 | 29 | 21 | 144 |
| A start after a kill, s and MB | 6.4 and 284 | 30 and 1,211 | 0.9 and 79 | 1.0 and 81 |
| Draining to two landers, s | 30 | | 53 | |
| Peak while draining, MB | 309 | | **138** | |

The rover keeps 30,000 items in memory. With 50,000, a build for tests had 123 MB while cut off and 162 while draining, against 108 and 140 with 30,000.
Draining missed the goal in two of the three runs, with 138, 146 and 126 MB.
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

- With a large backlog, a tiny put takes 1.8 times the processor time. The figures above are from before [that was profiled](what-stowing-costs.md).
- Stowed packs leave at no more than 1,000 items a second. A link that is faster fills up with less urgent ones that are in memory.
- A stowed item costs 1.6 kB of writes among 2.9 million, against 0.4 kB. While each took a page of the index, that was 5.7 kB for each of the first 1.3 million.
- A stowed pack's wait counts from the rover's start, so restarts put off the ways out that open only to old packs.
- Results and pinned copies are not bounded by this. Nor were the packs under a prefix that is being sealed, until [seals read them where they lie](stores-that-keep-pace.md).

Two `known_issue_` tests in crates/sim/tests/sim/waking.rs showed the fast link and the seal, and the first still does. [Two switches](../bugs/open-wrong-results.patch) were tried on them, on d3bf1e80:

- With turns of waking 20 times as often (`TRY_FAST`), less urgent data still went first. So the rate is not the only cause. The link would have to wait for what is stowed.
- A seal that wakes the packs of only 20,001 names (`TRY_SEAL`) passes its test, since a longer one is refused anyway. It was not taken, because results and second copies count among those names, and a seal could then leave out raw data.

**A wrong guess:** that the names of a backlog which has outlasted the `silence` could be compared all at once, as they were in memory. That read every manifest in one step, of over a minute.
Now 256 packs join in each look.
