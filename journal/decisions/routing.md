# Moving packs: forecast or history, spare copies, and pack size

This is the ladder, which is now a baseline. [Hauling](hauling.md) tells what replaced it.

All figures are simulated, one run each, on seeds 1 and 2 of the reference scenario (B1, B2).
"Short" is the shortfall from the ceiling, in tasks of 400,020.

## Forecast or learned routing

The plan was contact graph routing with booked volume. It was not built, because the first version
had only learned routes and was already at 99.4% of the ceiling, with 79 tasks late for a full link.
Each node publishes its mean wait for each neighbour, and a pack goes to any peer with a smaller sum
of waits to its destination. Copies are not deleted on the way, so a wrong turn costs only bytes.

The forecast turned out to matter for decisions rather than routes. One backward search from a
deadline gives every node's last chance to get a result home, which sizes its queue, and the same
search from the present tells a foreseen cut from a surprise.

| B1, an early build | short | duplicates |
| --- | --: | --: |
| with the forecast | 2,655 | 1.88% |
| `forecast=false` | 3,202 | 3.25% |

## Spare copies of results

| B1 | short | payload | metadata a task |
| --- | --: | --: | --: |
| also to peers up to 30 minutes further from home (`detour-min=30`) | 2,657 | 4,418 GB | 2,263 B |
| only to peers that are closer | 2,593 | 4,272 GB | 1,927 B |

Spares bought nothing, since every closer peer already gets a copy. They are off, except in the last
four hours before a deadline.

## A returning team's backlog

Three of five new seeds missed 98% of the ceiling, two of them mostly for full links. A team that
comes back has the same results on every rover, and every link sent them in the same order. Each link
now has its own order, and results that have waited two hours go to any peer.

| short | seed 13 | seed 14 | seed 15 |
| --- | --: | --: | --: |
| before | 9,400 | 9,476 | 13,137 |
| after | 9,652 | 9,034 | 11,887 |

The guess was that repeats were most of the loss, but removing them gained under a tenth. On seed 15 a team has
33 minutes for about 2 GB of results. Nothing was tried that would shrink or split them.

Sending late results after the inputs of work that can still be on time was tried on seeds 13, 22 and 25. The
shortfall went from 19,973 to 19,775 in all, and the p99 wait rose by 2 to 8%, so results stay first.

## A way that is about to close

A rover's mean waits can say that it is the closer one, while the forecast has it cut off until after the
deadline. Results now go to any peer that the forecast leaves a way home, in the last hours before their own
node has none. These are scenarios of 20 rovers, with a window of three hours:

| short | before | after | with `detour-min=60` too |
| --- | --: | --: | --: |
| the terrain that showed it, reference plan | 620 | 37 | |
| the same terrain, a pipeline of five stages | 1,131 | 100 | |
| sixteen new draws together | 26,757 | 26,721 | 26,544 |

So it is rare, and worth most of the loss where it happens. It costs 0.4% more payload. Spare copies
everywhere cost 14% more metadata for under 1% of the shortfall, and stay off.

## A third copy in a cut

A team that is cut off at the end of a run has two copies of its raw data, but one is on the rover
that made it, which may therefore not delete. On B2 that left only 91.3% released. Passing duty on
more readily gave 92.7%, and making a third copy inside the team once no lander has been heard for
two hours gave 99.5%. The two together cost a fifth more payload.

## Pack size

| B2, `pack-mb` | short | payload | metadata a task |
| --: | --: | --: | --: |
| 8 | 2,126 | 4,437 GB | 2,008 B |
| 32 | 2,397 | 4,548 GB | 1,798 B |
| 128 | 2,914 | 4,705 GB | 1,661 B |

Smaller packs waste less of a contact's last seconds and hand work over sooner. Going from 32 to 8 MB
gains 0.07% of the tasks, but up to quadruples the raw packs, and copy tokens, fsyncs and files all
go by the pack. It stays at 32.

## Full peers

With 16.6 GB disks, manifests took 1.9 GB where they normally take 0.5: a peer that had no room was
sent the same ones every two minutes. A receipt now says why a pack was turned down. The same run
showed that 30 hours of `produces` is too little room to keep, since an instrument that works half of
each sol can fit nearly two days' data into one cut.
