# Level cost beside nodes that nobody retires

[The flights](../runs/flying-the-year.md) have the results. This page has the designs.

## The problem

[Filing](filing.md) dealt with finished plans. One lost rover undid that: each later repeat of the standing plan waited for its frames, and no
sweep ended. Apart from that, each start left two folds, each release a shard, and each plan a line in the terms.

All figures are of `gen --regime year --sols 120`, one run each, on a host with two to four busy threads for each core. The same ten sols took
from 2.0 to 4.1 CPU seconds each in different runs, so only large differences in CPU mean anything. Rovers are lost in sols 18 and 53, and the home in 66.

| Step | Shards and folds on a rover at sol 60 | Its heap at sols 10 and 60 | A lander's items at sol 60 | Worst rejoin of months 2, 3 and 4 |
| --- | --: | --- | --: | --- |
| Before | 1,609 | 1.6, 4.9 MB | 24,207 | 41, 93, 110 kB |
| Series and releases are filed, findings leave out filed plans, early marks | 511 | 2.0, 3.8 MB | 5,658 | 38, 47, 65 kB |
| Stalled plans are filed, spent packs in place of marks | 324 | 1.9, 2.0 MB | 4,292 | 30, 42, 66 kB |

From the second row on the heap includes 0.4 MB of near forecast. The whole forecast, 16 MB for a year, is in no row.

## Released data

| Option | Result |
| --- | --- |
| Sweeps pass over a node that has been silent for weeks | Not built. A rover may come back after two months with a pin |
| Mark the pack as released early, and keep its bytes until the sweeps end | [Built](a-year-beside-the-dead.marks.patch), and level. A marked pack is never repaired, and two seeds of the swarm ended with a saved pack on one disk. Promise 1 allows that, but the swarm does not. Metadata also rose from 5.7 to 9.8 MB a sol after the lander's loss, probably from questions for pages that nobody could answer yet |
| File every quiet series, with no new fact | Not built. Each release would still name every start since the loss |
| **A flag in the tokens that changes no obligation** | Chosen. It shares a byte with `released`, so old stores read as they are |

## Stalled plans

The first idea was a register of all inputs of unfinished tasks. But every plan reads the same map, so fetching that would read them all. There
are two registers: of the lead inputs that can set a plan going, and of the rest, which only holds and seals ask. A task that waits for another
task of its plan needs neither to wake it, since that task's result is news of the plan.

- A lease is timed on the clock of the start that wrote it, and a forgotten clock is timed from zero. To keep those clocks would have added
  them to every contact for good. So a plan is filed only once its leases have ended, and its card says so.
- The swarm found that witnesses must vote on a task that no node can run any more, with no news to prompt them. A new fleet file or retirement now takes all stalled plans back.
- A model that tested it found that a plan with an edition after its deadline never made it.

## Findings

A finding keeps a new term from accepting a second result. In a fleet of one basin, terms are sent after all tasks, so whoever has the terms has the
accepted cells too. Chunks by digest, or a date below which all counts as closed, would need no such argument, but nodes would have to agree on them.
A model that read the argument found two breaks, and both are closed: the repair of a store could keep terms and lose a volume, and a fleet can outgrow its basin.

## The first contact

Cursors that outlast a restart would need a record for each peer that damage could make false. Instead the lines of a dossier share a slice, and its card has
their sum. That still takes a hash for each card. The list grows with the logarithm of the mission.

## What the profiles showed

These are shares of the whole simulation before each change. None was timed by itself afterwards.

| Cost | Share | Change |
| --- | --- | --- |
| Searches of a year's forecast, 283,000 contacts | 11% in the first month | Nodes search the 19 sols around the present |
| Judging held packs again, and dozing the plans that this read | 11 to 17% | Those that a stalled plan or a long-gone node holds are parked |
| An archive that misses the other looks at 1,000 packs every 10 s | 15% in some months | It rests for up to 20 minutes while none is taken, and leaves spent packs out |
| Reading a lost home's last plans every ten minutes | 8 to 17% | Every two hours |
| The audit worked out the ceiling for each repeat of the lost home | 98%, until that run was stopped | It is worked out when read |

## Sleepers in the seats

With one lander lost, three of six witnesses were rovers. Each dusk and dawn changed the term, and once no term opened for 35 hours.
With rovers left out while four nodes never sleep, tasks that were late for votes fell from 254 to 32. The median wait rose from 8,600 to 9,500 s.
The runway rule changed between those two runs too. Such a term has four members, so after a loss it needs the answers of all three that are left.

## What is left

- There are still four ways to leave memory. Folds now hold only series with an unreleased pack, and dozing only plans that cannot be filed.
- Plans with a skipped, flagged or withdrawn task are not filed, and in a fleet of over 128 nodes no unfinished plan is.
- Cards, and a keeper's sets of packs, grow with the mission. A keeper's start judges every spent pack again.
- Work that is put off stays open for up to 12 sols. Its cost is spread over claims, holds, offers and sharing, with none above 10%.
