# What stowing costs the processor

## The problem

[Stowing](a-rover-stows.md) cut a rover's memory to a tenth, and [made three things worse](../runs/costs-at-real-size.md#what-got-worse) than in 0.6.0.
Its 2.9 million puts took 144 CPU seconds in place of 29, a drain took 1.8 times as long, and a fleet took longer to fill.

**The floor** is 0.6.0's cost, about 11 µs a put, since stowing only adds work to it. A hash and a pack's id are 24 bytes, yet each cost a page.

## The causes, and what each change gains

These are CPU seconds in the rover's profile, from one run before and one after, with `perf` on release builds. The changes were made together, so the profile alone tells them apart.
A *fill* and a *drain* are of 600,000 items, as in `bench/old_store.py rover`. A *fleet* takes 400,000, as in its `lander`.

| Cause | Change | Run | Before | After |
| --- | --- | --- | --: | --: |
| Each hash read and wrote a leaf of its own | A trie, in which changes wait and go down in lots | Fill | 13.7 | 1.5 |
| The same, for deleting | | Drain | 9.9 | 1.3 |
| Deleting an item searched the index for another copy. The filter let it through, since the item itself was there | A second filter of 1 MB, for names that were added twice | Drain | 10.9 | 0.5 |
| Each line of the book took four statements | One search and one link for all of a page's lines that go into one gap | Drain | 6.8 | 1.7 |
| Each put searched the book several times | The gap of the last miss is remembered | Fleet | 8.2 | under 0.6 |
| For every 2,000 items woken, each of up to 30,000 cached names was checked for pins and readers | The packs' sizes are added up first | Fleet | 7.0 | under 1.4 |

The first two rows include the other two trees, which did not change. The book's two gain only where names come in order.
The first guess was that the index's pages were the whole price. That held for the puts, but they were a quarter of the drain.

## Options for the hashes

Only the last was built.

| Option | Verdict |
| --- | --- |
| Hold 250,000 new keys in memory | It does nothing for deleting, and a start would have to find them again. |
| Larger commits | Once there are more leaves than items in a commit, each still costs a page. |
| Sorted runs that are merged | A merge is one long commit, or needs a state of its own, and room on a full disk. |
| A trie whose full node sends down all that it has | Hashes are even, so a level's nodes would fill in step, and one small commit could write them all. |
| **A trie of eight children, whose full node sends down its largest lots** | A search reads five or six rows in place of three or four, which is why deletions had to stop searching. |

It is part of the same transaction, every row has a checksum, and a parent names its children. So nothing changes in what is durable, or in how damage shows.

## Figures

Release builds on tmpfs, at a load of 30 to 180 on 32 cores, so compare the processor's time. Wall times are given only for runs side by side.

| A rover | 0.6.0 | Before | Now |
| --- | --- | --- | --- |
| 2.9 million puts, CPU s | 28.5 | 144, on a quiet machine | 49.2; 55.6 |
| Their peak, MB | 1,162 | 106, the same | 110; 112 |
| 600,000 puts, CPU s | 6.7; 6.3; 6.8 | 22.6; 22 | 11.0; 10.9; 11.4 |
| Written for those, MB | 241 | 2,790 | 778; 774; 776 |
| Its start and their drain, CPU s | 8.7; 8.9; 9.1 | 37.1; 39 | 11.8; 12.3; 12.2 |
| That drain, s | 47; 47; 51 | | 39; 42; 43 |
| A lander's CPU s in it | 18.5; 19.2; 19.6 | 17.0 | 7.6; 8.0; 7.9 |
| The rover's peak in it, MB | 290; 290; 288 | 141; 134 | **141; 143; 150** |
| A start after a kill, CPU s | | 0.90 | 0.68 |

| A fleet takes 2 million, once, side by side | 0.6.0 | Now |
| --- | --: | --: |
| Until both landers have stowed all, s | 208 | 171 |
| The rover, CPU s and MB | 151 and 639 | 160 and 147 |
| A lander, CPU s and GB written | 89 and 17.6 | 70 and 4.7 |

With 400,000, the rover of that fleet took 68 CPU seconds before, and 23 and 33 after. In 0.6.0 it took 21 and 25.

## What stands in the way

- **A put still takes 1.7 to 1.9 times the floor.** Of the 7 µs more, 1.5 are the trie's and 1.0 the other trees'. About 2.5 are the rest of the commit, which writes each manifest a second time.
- **The drain's peak rose by about 10 MB,** and misses the goal of 128. Four more runs had 146 to 152. One MB is the new filter. The guess that the rest was the book's lines, sorted all at once, was wrong:
  sorting a page at a time left it there. More may be under way now that the drain is faster, but that was not traced.
- A deletion's line stays in the trie until it meets the one that it cancels, and no node is ever deleted. So an emptied store keeps some of its index, which later items use again.
- The second filter never forgets until a start, and a name that is stowed again counts as added twice. As it fills, deletions search again, and no answer changes.
