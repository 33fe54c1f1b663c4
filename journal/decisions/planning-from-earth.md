# Planning from Earth: one-way contacts, relays and a named home

Relays carry a few percent of what a fleet makes, yet every result went to the node where its plan was submitted. The trace reader dropped one-way
rows, and routes, the ceiling and the roofline took every contact for two-way. The target was 98% of the roofline in `gen --regime earth`, on Mars and
for the hazard maps on Earth. **Mars is about there, and Earth is not.**

[A later trace](../runs/urgent-results-for-earth.md) replaces the figures and guesses below.

## Figures

One sol, one run each. The roofline equals the ceiling in all six cases. These seeds were also used to choose between the designs.

| Design | Mars, seeds 1, 2, 3 | Earth, seeds 1, 2, 3 |
| --- | --- | --- |
| `home` and `deliver` alone | 95.9%, 98.3%, not run | 84.2%, 92.3%, not run |
| The last pass lends its time (kept) | 96.1%, 98.0%, 99.9% | 89.5%, 92.5%, 79.4% |
| The same, at first a sixth earlier ([patch](planning-from-earth-margin.patch), `MARGIN=6`) | 96.0%, 98.2%, 99.9% | 88.1%, 95.6%, 76.1% |

Two sols of seed 1, before the loan, gave 96.7% and 95.7%. Only the second plan can be submitted ahead. The first reached a lander after about
six hours in seed 1, where the same sol planned on Mars gets 99.4%. All audits were clean.

What seems to limit Earth, none of it isolated:

- The first plan is hours late, and the meshes alone take the fleet nine hours. The roofline spreads them over all slots with perfect foresight.
- A tenth of the forecast's passes are lost, so the last one may not come. The margin is meant for that, and it helped one seed and hurt two.
- Work aims at the home, though a result can leave by any lander.

On the CCSDS Mars traces the median wait is 1.00 times the earliest arrival, with the orbiters as landers or as relays. As `foreign_relays` it is 1.33 times,
with 370 of a possible 410 results within a day. Folding gives a pair one contact at a time and the longer delay of its two directions, which is the likely cause.

## Decisions

**Letters go by the contact, not the pair.** The first rule gave sessions to any pair that was ever near and two-way, and dropped its one-way rows.
The core can hold both for one pair, so the reader now keeps every row.

**A relay is a lander with a mark.** A fourth `Role` would have changed over a hundred comparisons. The mark keeps it out of panels, seats and takeovers. Treating it as
a plain lander otherwise was wrong twice:

- Landers behind it met no archive, so they stowed nothing and searched their shelves twice a minute. That was half of a profile late in a sol.
  Counting a relay as an outlet took the sol from 228 to 160 CPU-seconds on a busy machine. The reference sol takes 62.
- By the rules, a copy that had reached a lone archive came to rest on the relay. A relay now ranks below a lander once an archive keeps the pack.

**`home` is a key in the plan's tail,** so other plans keep their ids. It counts among the `near` nodes, so a plan with no hints gets the panel of its home's basin.
The submitter is noted among the takeovers, which spares the header a field.

**The last pass is a loan.** Loans already run up a chain and lapse. Plainly shortening the deadlines to 0.78 sol brought 700 more maps home before the last pass,
but left 490 fewer there by the true deadline, since late work waits. A loan that lapses keeps both. It goes by a block's first task, and only for archives.

**A fetch's priority is a list in the ledger,** one for each priority. Ordinary wants take turns and last a day, and a pass every few hours could miss them.

The warning about contacts of under 11 delays is deleted.

## Not shown

- The tests of priorities and of the last pass fail without their code. Those of minting at the home and of draining through a relay still pass without
  `minting`'s rule and `crosses_relay`, so the gain of those two is unproven. The relay's lower rank was not tried that way.
- The swarm draws fetches with priorities, but no relays and no `home`.
- The outlook of a plan submitted ahead from Earth was low: 158,000 to 171,000, against 174,000. It counted 23,000 tasks as unheard of.
- `with_path` of deliveries takes a plan to leave Earth when it begins, so it can be low for one that is submitted ahead.
- A pack that a downlink's end cuts landed two passes later, behind one of a lower priority. Its last letter seems to be lost, and only a later bulletin shows that.
