# A repair goes before a first save

A new lander [no longer holds room back](../bugs/one-sign-for-two-histories.md#a-new-lander-and-a-wiped-one).

**Found by** a tester that is a model, on real nodes. A full lander was wiped, and gave its room to the rovers' backlog. 46 of 50 saved datasets then kept one copy for good, since no copy token can be given back.

## Links

A repair and a first save had one place in a contact. A repair now has its own, just before. It is a pack that was saved, and whose second token is retracted or belongs to a silent node that is also overdue.
Silence alone is not enough: a team in a long cut finds every lander silent, and its new data needs the links more.

That alone cannot help the lander, whose repairs and first saves come over different links.

## Room

A node holds room for the packs in which its own token is retracted and no other has taken its place. The ledger has no sizes. So each counts as a full pack until some have come back,
and all together as no more than their keeper stores. Nothing is held for a keeper that is silent, or after a release.

| Option | Why not |
| --- | --- |
| The keeper tells how much it has to repair | That takes a round trip through the keeper. Rovers can fill the node in the hours before the two meet |
| Every lander holds room for every pack that lacks a copy | The loss of an archive would close all landers to new data for as long as a thin link needs. Room that the node had before costs first saves nothing new |
| The node's own earlier profile gives the size | It is up to three hours old, and says nothing of what has been replaced since |
| A node with an empty disk takes nothing until it has heard of every lander | A new fleet would do so too, perhaps for days |

That passed in simulation, and failed one run in three on real nodes: rovers that had never heard of the old data reached the lander a moment before its keeper did.
So a lander that starts empty also gives guests only an eighth of its disk, until it has heard from another lander or an archive, or for two hours. For a new one of 8 TB that changes nothing.

**What is left.** A wiped lander that for over two hours meets only nodes which never heard of its packs cannot tell itself from a new one. Packs above 32 MB get too little room until the first has come back.

A new lander pays for this. With 400 MB, and the fleet's other lander not yet started, it saved 2 of a rover's 12 items of 10 MB on real nodes, where 0.4.0 saved all.
It takes the rest after the two hours, or once the landers have met. A fleet's only lander, and a lander's own puts, are not held up. A known-issue test shows it.

**Tests.** All four in `crates/sim/tests/sim/repairing.rs` failed without their part of the fix. The lander got back 7 of 30 packs, and the short contact carried 0 of 5 repairs.

## Slack

The room that was held was exact, and a real node's records grow after its guests are in. A tester that is a model saw 1 or 2 of the 50 datasets keep one copy
in 9 runs of 30. The simulator, whose records take no room, could not show it. The node now also holds one full pack, or an eighth of a small disk, and a hundredth of what it lost.
All 30 runs then passed, and the lander ended with 16 or 17 new datasets, since the slack is free again once the last pack is back.
Letting repairs take the node's reserve was only argued: that room is for its own results, and a guest never leaves.

## Two landers lost

Four simulated sols, in which two of three landers are destroyed, end with 11% of raw data unsaved (seed 301). A trace of every disk at the end shows why.
With one lander, a rover must keep a copy of everything for good. All 60 rovers were at or below the 19.2 GB that each keeps for its own instrument, so none had room for a guest.

The lander had 6.9 TB. But the eight teams that seldom or never meet it can reach it only through rovers that are full, and an unsaved pack cannot cross a rover without being kept there.
Nothing was changed for this. To save more would take the rovers' reserve, or a way to carry a pack without a token. No raw data was refused.
