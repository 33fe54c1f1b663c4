# Escrow of the right to accept

## The problem

Since [K10](k10-one-file-two-plans.md), every plan that named no witnesses had the fleet's first four. One file was one plan, but a cut-off team
waited for the landers' votes, and five of six basins waited for the first. The brief says that a connected group never waits on absent rovers.
The advice to name witnesses was no cure: a planner had to follow it before the file was submitted anywhere.

## The rule

The signed fleet file says who belongs together, and a plan's `near` nodes choose a standing panel: a team's, a basin's or the fleet's. Each opens a term
before there is a plan. Only one side of a cut can accept a task, so this decides ahead of time which.

| Choice | Why | What lost |
| --- | --- | --- |
| The rule sees only the founders and the nodes up to the plan's last `near` one | A plan can be read only where its `near` nodes are known, and nodes are only appended. So a fleet can grow, even by whole teams, with nothing more in the signed file | Counting all of a basin's teams: one added team would change the quarter, and with it an id. A list of the fleet's past sizes in the signed file would work, and is one more thing to keep |
| The order of the four tells team, basin and named set apart | Their seats move by different rules. In a basin with one lander, the basin's four and its first team's are the same nodes | A field in the header, which ids would have had to cover |
| The team's own convener moves the seats to a lander that is the home | The team opens that term among itself, and the base goes out with the first results | The trial had the home propose. That needs a proposer from outside the term, and a round trip |
| A team that submits plans gets its seats back when a lander's plan is done | Otherwise one plan from the lander leaves it without votes in the next cut. Always going back would make every lander's plan wait for the team | |
| A team of five or more sits alone, and a smaller one with a lander | The whole team can then open a term after all have restarted | Four alone: the old test in which two neighbours die at once would never end. The usual six with a double seat: after a night, a cut-off team of five could spare nobody |

## A running fleet

A node with the old file gives every plan file the old id, and cannot be told otherwise while it is cut off. So no node may use the new rule until all have stopped using the old,
and a node that has stopped must refuse such plans for a while. The design said to add the keys while all nodes are in touch, which nothing would have checked.

Each node signs, and lists the plans that it knows. One round is not enough: a node with the old file passes a plan to one that has signed, and then loses its disk. A second round catches that.

| Option that lost | Why |
| --- | --- |
| A change-over at a mission time | Wall clocks would decide an id, and a node that missed the file would still make the old one |
| A first phase that goes on with the old rule until all have the file | A dead rover would then cause no refusals. But the phase would be in the store, so a wiped node would go back to the old rule |
| Keeping ids, and having the fleet's term hand a class of plans to a team | No refusals, and teams could change. But a plan's panel would no longer follow from its header, which sync, abridging and takeovers all assume |

What is left: a node whose whole folder is put back from before the keys, store and fleet file alike, and that is given a file before it meets anyone. Nothing on it can tell.

## The founders

A plan that names just the two or three founders now has their list in reverse, and so a panel that added nodes take no seats in. [That was tried before](founders-cannot-accept-alone.md),
and lost because it changes ids. It is safe in a new fleet, and after a handover. A fleet of 0.4.0 that gains no keys keeps the old behaviour and its warning.

## Groups from the forecast

Two nodes of one role belong together if they are linked for at least half as long as each is with its closest peer. Two guesses were wrong, and tests showed both. With an empty forecast,
three landers became three basins, so a fleet now has basins only if it has more landers than one panel takes. And in a forecast of one sol, one rover of twenty fell out of its team, so stragglers join
the group that they meet most. It then finds the generator's own groups in the four fleets of the test, of 20 to 180 rovers.

## A chain of rovers

A profile never forgets a lander, but its wait for one grows. A rover is now remote if that wait is two hours or more, and scopes reach past it to the neighbours that it meets four times as soon.
I feared that every team that was ever cut off would widen the scopes. With 378 nodes (seed 41) metadata went from 686.3 to 688.7 MB, with the same tasks on time.

## What was deleted

The advice in `selection.rs`: basins from the forecast at each submission, the guess whether a panel could be relied on, and the warning with its line.
