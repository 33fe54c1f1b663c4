# A hold is announced before anything that could overtake it

**The problem.** Since [sweeps](sweeps.md), pins go after tokens, so that 60,000 of them cannot keep an order out of a contact. A cut contact could then bring a cancel without the pin that its own node
had given before it. A keeper with room waits for sweeps. A full one deleted the data, though no choice was forced on it: the node that had the pin had been in touch.

A tester that is a model found the cancel. A seal, an unpin and a retirement overtake a pin in the same way. Giving the older test of retries a full disk showed that a cancel also overtook a retry in another batch.

| Option | Why not, or why |
| --- | --- |
| Send pins first again | Breaks promise 5, and needs the deleted code for retries too |
| Hold cancels back until the pins have gone | The same. Whatever ends a task lets data go, so that is all token state |
| Distrust what came in a contact that was cut | A rover that relays the half passes it on in a whole contact. A restart forgets it |
| Send a count of pins first, and compare it with the pages | Not built. Retries and standing orders would each need a count of their own |
| **Put one number in two shards, of which one goes first and the other last** | It counts nothing. Both are facts of the ledger, so they outlast restarts and cross relays |

**The rule.** While some node's first number is ahead of its last, no further pack becomes reclaimable. Those that were already stay so: no order of that node let them go, and the keeper needs some room.
The wait ends when the last number comes, the fleet has missed that node for a `silence`, or a `silence` has passed. A node that finds its own numbers apart has lost its disk, and closes the gap.

The first shard goes with the first facts of a session, whoever is chosen to send it. Pushes begin before that choice, and a cancel that is given during the contact would get ahead of it.
[New plans](a-backlog-is-sifted.md) are announced too.

**Cost.** Two shards of a few bytes for each node that has ever given a hold. During a gap, a full keeper gains no room from new releases, and one that restarts has none from old ones.
It may then refuse data, as it already does while a plan's definition is missing.

**What is left** cannot be avoided: a full keeper cannot tell a dead rover from one that holds a pin of which nothing has come.

**Tests.** These failed before: `a_keeper_with_nothing_else_to_delete_hears_of_a_pin_before_a_later_cancel`, `nothing_that_lets_data_go_overrides_an_earlier_hold_wherever_a_contact_ends` with full landers, and
`a_full_keeper_waits_for_an_overtaken_pin_also_across_a_relay_and_a_restart`. The last brings back the case of a retirement, which went with the tests of the send order, and asserts that each of the four really overtook the pin.
Its first draft had 3,000 pins, which fit in one parcel with the cancel. Only that assertion showed it.
