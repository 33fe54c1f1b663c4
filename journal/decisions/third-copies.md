# Data at rest gets a third copy, as cache

**The problem.** Drained data had two copies, though the landers were a sixth full. After one loss in a mission of 12 sols, the repair took 53 hours
at the median, since it all crosses one link. A tester that is a model destroyed two landers at once, and lost 8 to 21% of the raw data of twenty rovers.

All figures are simulated, with one run each.

## The options

| Option | Verdict |
| --- | --- |
| Three copy tokens | Read, not built. It changes the formats, "saved", tidy numbers and the model check. A token cannot be evicted, so full landers would need a way back to two, which is cache again. |
| Report the third copy in the ledger, as an arrival | Not built. Every node would know of it, but rovers would carry the news, and it would break up the runs of equal cells. |
| Ask a peer about each pack, and remember its answers | The trial. It never learned of a wipe or an eviction, and with an archive most packs got four copies. |
| **Landers and archives tell each other what they cache, as sets of packs** | Chosen. A session begins with the whole set, and changes follow. So nothing is remembered that a wipe could make wrong. A set costs a bit a pack at most. |

Users read "third copy", since a [spare store](a-spare-store.md) is something else.

## The rules

- **One holder.** Both keepers choose it by a hash of the series, among the neighbours of either that have room. An archive comes first, since the pack drains there anyway,
  and then the keepers' basin, whose tokens the holder follows already. After a quarter to a half of the `silence` any will do, so no slow link leaves a pack bare.
- **Last on the link.** A lot has 32 packs, and is made only for an empty queue. A longer one would look like work, and hold back the backlog. No stowed pack is woken.
- **Only free room.** The receiver checks this itself. It stops at one and a half times the margin below which stowed cache is evicted, so no copy comes only to go.
- **First to go, after other cache.** Fourth copies go first, then third copies of results, and then of raw data. On any node, what has two missed keepers goes last.
- **Its room is on offer.** Stowed cache used to count as taken. A lander with 2 of its 4 GB in third copies then never got a pack of 3 GB.
- **One keeper counts** what is bare, and tells it with its load and in its profile.

## Wrong guesses

- *A hash is enough for one holder.* A test with five landers, or three and an archive, still ended with fourth copies. A former keeper has the pack, but says so only at its next review.
  So where there is a choice, a keeper now waits until its neighbours have spoken since. With one candidate it sends at once.
- *A keeper need know only its own neighbours' room.* In a chain, each left half of the packs to a full lander that only the other met, and they came a day late. Profiles now tell the room.

## The gain and the cost

Sixty rovers make the brief's bytes, in a tenth as many items. `lander-1` and `lander-2` are destroyed a minute before the end of 3.5 sols, on seed 11, which no rule was tuned on.
**Before, 1,280 saved packs were lost. Now none is.** Tasks on time were 37,758 and 37,752.

Each cell is without third copies, and then with them. The seed is 12, but 1 in the first row. Every audit was clean, and no frame was refused.

| Scenario | On time | Payload, GB | Metadata, MB |
| --- | --- | --- | --- |
| 60 rovers, grain 10, 2 sols | 33,367; 33,374 | 3,797; 4,753 | 206; 217 |
| 10 rovers, 10 sols, landers of 400 GB that fill | 5,923; 5,921 | 2,905; 3,192 | 72; 74 |
| `thin`, 20 rovers | 5,088; 5,094 | 545; 598 | 39; 40 |
| `storm`, 20 rovers, 4 sols | 7,456; 7,457 | 2,495; 3,043 | 65; 68 |
| `earth`, 20 rovers | 5,216; 5,213 | 1,402; 1,583 | 59; 60 |
| 180 rovers and 9 landers, grain 100 | 6,441; 6,435 | 6,375; 7,754 | 300; 310 |

The simulator took 1 to 13% more processor time. In sixty sols of `year` with a lander lost in the second, the last month had 93.0% of its ceiling on time before, and 94.2% after.
99 and 96 items were refused. Neither 1,000 nodes nor a real lander's memory has been measured.

## What a tester found

A model that knew the manual ran real nodes. It deleted each pair of landers' folders and all rovers' once `status` said that all had a third copy: with stowed packs,
after an upgrade from 0.6.0, after a release on full landers, and with five landers after 30 restarts. Every byte could be read, no released data came back, and the restarts made no copy.
In a simulation of 20 rovers with the landers' radios capped at 20 and 10 Mbit/s, 6,308 and 6,311 tasks were on time with third copies, and 6,307 and 6,311 without.

But `status` said "All data at rest has a third copy" when that was false:

| When | Cause | Now |
| --- | --- | --- |
| For two minutes after a put, with the third lander down. Up to three hours on a node that does not meet the keeper | The count waited for a review, and then for the next load or profile. | A pack counts as it comes to rest. A count that leaves zero is told at once. A profile that is not zero is left alone, so this adds at most one for each usual one. The [extra status was taken out again](../bugs/a-short-cut-repeats-work.md), so a neighbour can lag by up to a minute. |
| With two of three landers retired, or both keepers overdue, or a relay or rover as a keeper | A station counts only what it shares with another, and an overdue one's word is left out. | The asking node counts all other packs from the ledger, as *unsettled*. That costs no message. |

Swarm seed 3002000003 left a pack on a lander and a relay that met no other lander. The lander now asks another to keep it if the relay is off the way to an archive, and does not stow it before.
Counting the relay as the other keeper would have made a third copy, but left a token on a node that only carries.

A later tester, also a model, found third copies 14 to 17 hours late where the other keeper was an archive that has only letters. A keeper waited for that archive's word,
and letters do not vouch. It now waits only for stations with which it can have a session. `a_third_copy_does_not_wait_for_the_word_of_an_archive_that_has_only_letters` failed before.

## What is left

- Letters and relays carry neither third copies nor word of them. Two archives that meet no lander directly count all that they keep as bare, though a lander may still have it.
- While a lander is overdue, the holder takes a token for every pack that it kept. That needs no payload, but leaves the kept data uneven until [levelling](../../crates/core/src/node/storage/levelling.rs) evens it out.
- The swarm strikes only once a case has finished its work, since two losses may undo an acceptance. It destroys nodes and wipes none.
- The count is each keeper's latest word. A destroyed holder counts until it is overdue or retired.
