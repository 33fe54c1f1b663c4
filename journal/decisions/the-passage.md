# One passage for data that must cross a full node

**The problem.** Five bugs left data unsaved, on one disk or unfetched, because its only way led through a full node:
[a map in a ring](../bugs/turned-away-input-is-not-offered-again.md), [a team's inputs](../bugs/team-at-reserve-refuses-tiny-input.md), [repairs](../bugs/lost-copy-behind-a-full-rover.md),
[an input behind a lander](../bugs/input-does-not-cross-full-lander.md) and [a fetch behind a relay](../bugs/raw-data-unsaved-beside-full-relay.md).
In each, the node judged the pack as one that it would keep for good. [A way without a token](../bugs/raw-data-crosses-a-full-rover.md) existed, but only for one rover, one pack and one reason.

**The rule.** Raw data that is short of a copy, and that a node cannot keep, may lie there without a token. It goes once the next node has it. `storage/custody/passage.rs` has the rule.

| Who | For what | How much |
| --- | --- | --- |
| A rover | What a neighbour cannot save or repair, while a node with room lies beyond any row of full rovers | The room beside its two days, or what results have left of their twentieth |
| A rover | Unsaved data that it or another node asks for | The same, less a 40th of the disk for results |
| A lander, relay or archive | Unsaved data that another node asks for | All that is free but a 40th. If that is too little, it passes tokens on until the pack fits |

What lies in the passage counts against the share for results, so the two together leave the two days alone. The earlier passage did not, and could take a twentieth of the disk from them.
The count needs no record, since the ledger shows which unsaved packs have no token here.

| Option, each only argued | Why not |
| --- | --- |
| Take a token for an input, and count it | A restart forgets the count, and results then take their share again |
| Keep more room on every lander | It moves the limit, and costs every fleet that room |
| Pass pieces on without storing the pack | It is the only way for a pack that is larger than the room. But a sender reads only whole, verified packs, in the driver and in the simulator, and both links would have to be up at once |

**Costs.** A pack that finds no way on takes room from results until it does, so tasks can wait. A rover whose results have filled their share lends nothing.
An input in the passage is on two disks, and still reads as unsaved. A backlog crosses slowly: in one simulation, 24 packs that each nearly filled the passage took about two days.

Tasks on time, in one simulated run each of 20 rovers (seed 9601), went from 12,862 to 12,867 in an `--eviction-storm` and from 12,460 to 12,457 in a `storm`, and stayed at 13,023 with `earth`.
In 30 sols of the `year` with a lander lost early (seed 9101) they went from 6,387 to 6,373 of 10,590. None refused raw data. These runs also have [the bound on moves](../bugs/copy-tokens-go-round.md).

**What cannot be done with whole packs.** By promise 2, a rover may delete no copy of raw data until two other nodes have it. So a pack that it has taken stays for as long as the way onward is closed, and it cannot know how long that is.
A pack that is larger than the room beside the two days therefore either stays out, or can cost new raw data. It stays out.
Two tests are expected to fail for it: `known_issue_a_pack_that_does_not_fit_beside_the_two_days_crosses_a_full_rover`, and one of an input in crates/sim/tests/sim/reserve.rs.
