# Stores that keep pace

## The problem

Testers that are models found costs that grow faster than the job, among millions of small items. The worst was a lander that took 44 s to start after a large release.
`bench/store_growth.py` times them on three real nodes. All figures are single runs of optimised builds on a busy host, at a load of 30 to 90 on 32 cores.
So compare CPU seconds, which are the whole node's. They differed by up to a half between like runs, and once by a factor of two. *Before* is 5a9f84ea.

**The release was not the main cause.** A start costs 11 to 19 µs for each item in memory, and landers stowed only 1,000 items a second. So all of a burst was still there.
With no release at all, a million items made a start of 19 CPU seconds.

**The floor.** Stowing an item costs about 7 µs and deleting one about 20, against 10 for taking it in. So a lander can stow at any rate at which it can take.

## Figures

| | Before: 100,000 | 1,000,000 | Now: 100,000 | 1,000,000 |
| --- | --: | --: | --: | --: |
| Intake at 10,000 a second: items in memory at its end | 100,000 | 1,000,000 | 100,000 | 404,000 |
| Peak, MB | 108 | 515 | 109 | 309 |
| Until at most 50,000 are left, s | 147 | all were left at 151 | 50 | 49 |
| Intake and that wait, CPU s | 4.2 | 15.2, unfinished | 2.3 | 18.8 |
| A start then, CPU s | 0.45 | **19.1** | 0.42 | **0.91** |
| A start when half of a release has gone, CPU s | 0.23, all gone | **5.5** | 0.10 | **0.18**; 3.1 without change 7 |
| The whole release with that start, CPU s | 1.3 | 19.7 | 1.5 | 16.8 |
| Its longest stall, s | 0.67 | 1.13 | 0.15 | 0.51; 1.27 |
| A refused seal, CPU s and MB | 0.14, 126 | **2.35, 609** | 0.02, 105 | **0.02, 111** |
| Seals of 20,000 names each, CPU s and MB | 0.37, 105 | 6.3, 396 | 0.23, 97 | 4.0, 117 |
| The same puts again, CPU s | **129** | not run | **5.2; 6.2** | 58 |
| A tenth of them again in random order, CPU s | 9.6 | not run | 2.5; 4.9 | 91 |
| Submitting a plan that reads a tenth, CPU s | 0.05 | **8.1** | 0.07 | **2.5; 1.9** |
| `status` and its search for unread data, CPU s | 0.08 | 1.0 | 0.09 | 1.0 |

The last row was in proportion already, and away from the node's thread. It was left alone.

## The changes, and what each gains

| | Change | By itself |
| --- | --- | --- |
| 1 | A turn of stowing or deleting stays at 2,000 items, and the next follows 50 ms later if the disk has committed it | Up to 40,000 items a second. It was 1,000 for stowing, and 100 for deleting stowed items. Without it the simulated burst is not stowed in time |
| 2 | Such a turn asks for its commit | Without it each lingered for a second, and the same test fails |
| 3 | A turn also stows as many items as came since the last | With syncs of up to 2 s, simulated memory is level. Without it, it passes 150 s of intake |
| 4 | The book keeps 16 decoded pages, and its last search with the whole gap around it | The same puts again: 129 to 5.2. The wider gap was not timed apart |
| 5 | A seal reads stowed packs where they lie, and stops at the 20,001st name | The two rows of seals |
| 6 | After 16 searches that end in one pack, its manifest answers for the rest. A step hashes each manifest's names once | The submit: 8.6 to 3.7, and then to 2.5 |
| 7 | A start that loads more than one item for 80 stowed ones fills the filter first | A start with 50,000 items in memory: 1.77 to 0.91 |

Changes 1 to 3 alter only when things are done. What may be stowed or deleted is decided as before, at the moment of doing it.
A simulated test cuts both landers' power at 40 moments amid such turns of each sort, with a pin and unreleased data beside them.

## Options that lost

None of these was built.

| Option | Why not |
| --- | --- |
| Larger turns | Each is one step and one commit, which every put and vote waits for |
| A short fixed gap | On a slow disk the turns pile up into one long commit |
| Faster stowing alone | A burst would then be released at the stowed pace: 2 million items in over five hours, where it took two minutes |
| Checking names against the book only when they arrive | A start would still load every item, and would need a record of what was checked |

**Wrong guesses.** That the book's lookups were the start's cost: once packs were stowed, searches of the trie seemed to be most of it, as change 7 bears out.
And the gauge at first hid change 2, since its own calls for the node's health brought each commit forward. The simulator showed it.

## Items, against 0.7.0

The last fixes to the store had not been timed. These are release builds of 0.7.0 and 5a9f84ea in turn, by the case `sizes`, in CPU seconds. No difference is beyond the noise, but for about 6 MB more memory.

| | Rover, 0.7.0 | 5a9f84ea | Lander, 0.7.0 | 5a9f84ea |
| --- | --- | --- | --- | --- |
| 100,000 of 1 kB, in batches | 3.31; 3.02; 2.99 | 2.82; 3.20; 3.03 | 1.43; 1.30; 1.31 | 1.23; 1.38; 1.33 |
| 10,000 of 1 kB, singly | 6.15; 6.37; 5.82 | 6.29; 5.86; 5.87 | 0.95; 0.93; 0.77 | 0.86; 0.80; 0.86 |
| 100 of 4 MB | 1.82; 1.97; 1.87 | 1.67; 1.86; 1.83 | 0.98; 1.09; 1.05 | 0.92; 1.01; 1.06 |

## What stands in the way

The goal was 12 times the cost for ten times the size.

- **A start still loads what came in the last minute,** since a pack must lie unused for 30 s and is searched for every 30 s. That follows the rate of intake, and not the size of a burst or release.
- **Repeated puts in random order miss it,** at 19 to 36 times. Each decodes a page, which is two thirds of the 250 µs at the small size. The 900 µs at the large one were not traced.
- **The submit misses it,** at 30 times, and is one step. At the small size half of the inputs are in memory. A stowed one costs about 20 µs, of which no part is over a quarter.
  Until a start has filled its filter, each costs a search as before.
- **Seals miss it,** at 17 times, as does a rover's intake, at 14. At the small size half of the items never leave memory.
- **A rover that stows still pays more than 0.6.0:** 6.3 and 5.4 CPU seconds for 400,000 puts, against 3.8 and 3.7. Writing the stowage is 17% of its profile, and the rest is spread thin. Nothing was changed.
- **Waking keeps its pace of 1,000 items a second.** A burst is now stowed sooner, so a repair or a retirement just after one is slower than it was from memory. That was not timed.
- An open plan of 200,000 stowed inputs at a start, and `put --each`, were not timed. The second takes the path of the repeated puts.

## Sixty new swarm seeds

Of 4100000000 to 4100000059, one failed, in a build that had other changes of the same day too. In 4100000036 a lander's disk of 985 MB is 98 kB over its size, while pieces of letters pour into its spool.
The seed passes at 5a9f84ea, and in a slightly earlier build with changes 1 to 5, so it needs a shift to show. That lander never hurries a turn in the trace. The cause was not found.
