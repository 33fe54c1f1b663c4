# Released data waits for two sweeps, or for a need of its room

Sweeps now [outlast a restart](../bugs/restarts-and-letters.md#sweeps).

The cancel that overtook a pin is closed by [announcing holds](holds-are-announced.md).

**The problem.** A keeper deleted on its own knowledge. A pin, plan or retry that was given elsewhere, before its node had heard of the release, lost its data though every disk
had room. Eight known issues had that root, or the root of its patches: a send order for pins, retries and releases, a wait for missing definitions that never ended, and a way for
released packs to pass through a full lander's reserve. Each patch had caused the next bug. An earlier entry [argued](../bugs/k14-unheard-plan.md) that nothing better was possible. That holds only for a full disk.

**The rule.** A released pack that nothing holds is *reclaimable*. It stays an ordinary saved pack, and its room counts as free. It goes when two sweeps that began after that have ended,
or when its room is needed, oldest release first. A sweep is a start, a number and a set of signers. A node signs only sweeps that came after everything else that the peer had.

## Options

| Option | Result |
| --- | --- |
| One sweep, signed at any time | The model check loses a hold in 7 steps, with three nodes and no fault |
| One sweep, signed when level | Holds in all 975 states without a lost disk. One lost disk loses a hold in 7 steps |
| **Two sweeps** | Hold in all 56,904 states of four nodes and one lost disk, and with restarts and late or repeated letters. Two lost disks lose a hold in 13 steps |
| A version vector of holds that travels with the facts | Not built. It stops a release from overtaking a hold that its own node knew, and does nothing for a hold that nobody has heard of |
| Sweeps as a shard of the ledger | Not built. A shard merges in any order, which is what a signature must not do, and every signature would be written to every disk. In memory, no old disk can bring a signature back |
| One sweep for the whole fleet, as epochs | Not built. It takes three rounds where this takes two, and a restarted keeper cannot tell an old round from a fresh one without its own start in it |
| Rovers sweep too | Not built: up to 1,000 sets in each contact. They leave it to landers and archives, and delete on the mark |

A ticket is taken when nothing holds the pack, and not when it is released. A cancel or an unpin can let an old release through, and can overtake a pin on its way.

## Deleting for room

One dead node stops every sweep until it is retired, so this is the usual path of a long mission.

- **Each keeper decides for its own copy.** In the design, a mark had every copy deleted. One full lander would then take the copy of an archive that has room. So a lander or archive keeps a marked
  pack until its own sweeps end, and makes a new pack of it if a hold comes.
- **Cache goes first, down to a sixteenth of the disk.** If all of it went first, a lander that is full of released data could never carry a result for more than one transfer. If none did, idle cache would push out last copies.
- **Oldest first needs an order.** A release has no date, and its id is a digest. Each keeper records the order in which it heard them. Without that record, the test deleted the wrong pack first after a restart.
- **A full lander may drop raw data that a rover also keeps,** and retracts its token. That ends the deadlock of full landers. It is then offered the pack again, and would drop another for it, for ever.
  So a released pack displaces such a one only if it is a second lander's copy, and has the higher id. Two landers that would swap packs then agree on one.
- **Room for a put does not wait for a first sync.** The old rule deleted nothing before one. A restarted lander that is cut off would now refuse raw data, for what used to be gone.
- **The index is only a guess.** Each pack is judged again as it goes. A new plan, pin, retry or revival has just the packs that it names judged again, so that the room which a node tells of is true within ten minutes.

## Wrong guesses

| Guess | What showed it |
| --- | --- |
| A lander that is a pack's only live keeper may always mark it | A retracted token can push a rover's out of the top two. The rover then had a marked pack with one acknowledgment, which it could never delete: 1 to 3 of 120 items in three tests. Such a pack is now only dropped, for one `silence` after it came. A rover that is left so anyway makes a new pack of it |
| Released packs are not worth repairing | Three of the swarm's seeds ended with a saved pack on one disk. They are repaired. They only no longer drain from two landers to an archive |
| No rover should take a pack that a lander has dropped | A wiped lander's token reads the same, and the swarm found a chain of empty rovers that never passed such a pack on. A rover that is half empty takes it |
| A letter can bring a hold safely at any time | The model check: a hold whose only copy is in the post, from a disk that is lost, is on no node that could withhold its signature |
| `retry` should refuse every task whose result was deleted | Several tests retry such tasks and finish them. It refuses just the two cases that end badly |

## What each part gains

| Part | Alone |
| --- | --- |
| Sweeps | An unheard plan, pin and revived task keep their data |
| The end of the wait for a definition, by two sweeps or one `silence` | A plan that was wiped with its home held every release back for good. Now for under an hour |
| Dropping what a rover also keeps | Two landers that filled up with their own puts waited for each other for good, and now delete all 120 items |
| Pins after tokens | An order crosses in the first contact beside 60,000 pins |
| Every node leaves out a replaced repeat | Its input goes. It was unsafe before, since a cut-off home may still make the repeat |

## Cost

- Released data stays for two or three of the longest cuts, and while a node is dead it fills the landers to the brim.
- A reclaimable pack takes about 150 bytes of memory, also if it is stowed, by the sizes of the types.
- Making room does not follow the amount: ten puts in a sol took 20 reads of the index, beside 100 packs and beside 2,000. A start judges every released pack again, 1,000 stowed items a second.
  Releasing a prefix again walks its reclaimable names once more, at the same rate.
- In a simulated chain of 9 basins and 135 nodes in which every lander deletes, releases, sweeps and marks took 256 bytes for each node and lander. With 48 basins and 1,008 nodes they took 556, which is 27 kB a node in all (`CORVID_DEEP=1`, the test `sweeps_cross_a_fleet`). Afterwards each contact carries about 15 bytes for each lander, by the encoding.

## What was deleted, and what was kept

`sync/retries.rs`, the early send of pins, the queue of deferred pushes, and `passing` with its share of the reserve.

Releases still go last in a contact, and headers first. That costs nothing, and a full keeper, which cannot wait for a sweep, then still has the pins that came before a release on the same node.
A cancel can now overtake a pin if a contact is cut between them, which 0.4.0 did not allow. A tester found that the data then went *first* on a full keeper, since its release was the oldest.
So a pack that was held takes its place in the order when the hold ends. That place is on disk, as `a_restart_does_not_bring_forward_the_turn_of_data_that_was_held` shows.
`a_keeper_with_nothing_else_to_delete_hears_of_a_pin_before_a_later_cancel` tries a keeper that has no other choice.

Without `passing`, a lander that is full of *unreleased* data takes no released pack either, so a rover keeps such a pack until that lander has room.
