# A third copy counts by its holder's own word

**The problem.** A keeper [vouched](third-copies.md) for packs that it had heard a third station to cache. That named nobody and never expired, so
[a wiped holder still counted](../bugs/wiped-third-copy-still-counts.md). Letters carried no word at all.

| Option | Verdict |
| --- | --- |
| Each station's cache as a shard of the ledger | It would reach everybody, but every change would send a set of up to a bit a pack to every rover. Not built |
| Let word expire | A short life makes landers that meet once a day forget each other's copies, and a long one hides a loss for as long. Not built |
| A revision for every change | Each new copy would void the word at the far keeper. Not built |
| **The holder's start and its count of losses** | Chosen. Between two losses a cache only grows, so all words of that span hold together |

- A word names its holder. A keeper passes on only what it heard at first hand, and only of the packs that it keeps with the receiver.
- A later start voids it, and clocks bring that news. So does a later loss, which the holder's profile tells within 20 minutes. Both travel by rovers and letters.
- Bulletins repeat the whole word, in at most a 128th of their link.
- A keeper's count of 0 is unknown once it has been unheard of for long enough to be overdue.

**Cost.** The errors that are left count too much as lacking. A restart loses no copy, but cannot be told from a wipe or a restore, so the holder's copies count as lacking until it
meets or writes to a keeper. A full lander that evicts all the time publishes its profile every 20 minutes, and not every three hours.

**Tests.** crates/sim/tests/sim/third_copies/words.rs has the cases, and stories.rs draws cuts, repeats and lost disks. That fails if no word is ever voided. The swarm fails a lander that calls all data protected for a
`silence` while a pack lacks a copy.
