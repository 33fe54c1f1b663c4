# Taking over as a plan's home

All figures are simulated unless they say otherwise. The survey has 63 nodes and 200,010 tasks, and the lander
that took the plan is destroyed (`home-lost`) or down for 14 hours (`home-down`) at 0.3 sol. Shares are of the
roofline, which for `home-lost` is that of the same survey submitted at the second lander.

## The problem

At 3942560 a result's label named the one node where the plan was submitted. With that node gone, nobody ever
announced a result. Worse, every result stayed "awaited", and after two hours the hauling policy sent it to every
peer. Over seeds 1 to 6, `home-lost` had 29.6% on time (what the dead lander had announced), 17.5 kB of metadata a
task against 1.9 kB with no fault, and links that carried 8.1 times the raw data against 4.8.

A second home already existed, for a plan that is submitted twice. It asked for each accepted result by name, 512
names at a time, and every request is gossiped to the whole fleet. That is 400 rounds for one sol.

## What was built

1. **A takeover is only a node adding itself to the plan's homes.** Homes were already a set that merges by union.
   Gathering is harmless if done twice, so no promise rests on who leads, and nobody has to agree.
2. **Whoever holds a pack adds the plan's present homes to its label, and leaves out the absent ones.** The first
   half brings the new home whole packs, old ones too. The second lets results with no way home rest on their keepers.
   The requests by name were deleted.
3. **All nodes rank the candidates alike, and each waits one turn for every present node before it.** The rank uses
   only replicated facts: witnesses, and the home's own list of neighbours.

| Seeds 1 to 3 | `home-lost` on time | metadata a task | `home-down` on time | metadata a task |
| --- | --: | --: | --: | --: |
| 3942560 | 26.1, 36.6, 34.8% | 15 to 19 kB | 99.2, 99.9, 99.6% | 7.0 to 8.3 kB |
| Takeover and routing, with the old fixed witnesses | 96.1, 99.9, 99.1% | 2.14 kB | 99.3, 99.9, 99.7% | 2.47 kB |
| The same, with terms of witnesses that move | 99.1, 99.9, 99.5% | 2.08 kB (six seeds) | 99.2, 99.9, 99.7% | 2.58 kB (six seeds) |

With no fault it is 1.82 kB. Over seeds 1 to 6 the last row gives 98.7% for `home-lost`, whose worst seed has 96.0%,
and 99.1% for `home-down`, whose worst has 97.2%. That seed has 97.9% with no fault at all. At least 99.4% of raw data
is saved in each run, and duplicates are at most 1.5%. The three parts were not measured apart. In the second row,
5,997 of seed 1's late tasks were at the new home and waited for votes, since a dead witness was never replaced.

After later changes to hauling, scheduling and metadata, both regimes have 99.3% over the six seeds, at 1.28 and 1.46 kB a task.
Duplicates have risen to 1.6% in each, and two `home-lost` seeds and one `home-down` seed are over 2%.

## Options that were not built

- **Rewrite the labels.** A manifest is immutable, and copies of it are on many nodes.
- **Elect the successor.** An election needs a quorum in reach, and buys only that two homes never coexist.
- **A standby home from the start.** It would make the takeover instant, and would keep the results of a plan that
  ends before the loss on time. But every plan would pay a second set of arrivals and announcements, fault or not.
- **Let the new home lead for good.** The planner waits at the old one, and results count there unless it is destroyed.

## What needed a second thought

- **Stowed packs.** A lander judges a stowed pack by its cell alone, and a cell does not name the pack's destinations.
  So the holder writes "wanted" into the cell for a home that has never had the pack. The ring that repairs stowed
  packs then delivers them in bounded memory, also after a restart. The same lets a lander stow results that only an
  absent node awaits. Before, a dead home held every later result in the landers' memory until it was retired.
- **Old plans.** Taking over every plan of a dead lander would pull a whole mission back from the archives. The first
  rule moved plans under two sols old. That was wrong for a rover, which can take two days to become overdue, by when
  its plan looks old. The age is now taken when the home was last heard of, and a result that no home got also counts.
- **Wall clocks.** That age is a difference of two wall clocks. In two of 40,000 swarm seeds a step of one made a recent plan look old, and
  nobody took it over. Stamping plans with a better clock would need a new header, and moving every plan of the last week would cost a week of
  results at each loss. So the first node in line doubts the clocks by five sols, until its own clock has seen the plan for two. It needs
  no stored state, and errs only towards a needless takeover, after a restart.
- **The count.** A result counts at the new home from when that node announces it, though it may have had the bytes
  for hours. So a plan whose deadline passed before the takeover counts as late as a whole. That is harsh, but the
  audit has no other evidence of when a node could have served a final result.

## Checks

One swarm seed in five now aims its loss of data at a plan's home, and requires a takeover. Of the first 2,160 such
seeds, 21 failed on a result that never reached the new home. In the eight that were examined, the scenario releases
that result's prefix. The check now leaves out a result of a moved plan that was released and is gone.

The history check's epilogue retires a lander that is a plan's home, and requires exactly one other node to announce
and serve all its results. That held on eight real processes.

## A home that is a rover

A rover is overdue only after the longest cut that the fleet has seen, or 30 hours. So the plan of a destroyed rover, with a
deadline of one sol, would be late as a whole at its successor. A lander now joins the homes once the rover has been missed for
a quarter of a deadline. The rover still leads until it is overdue, so scheduling does not change.

The price is a second home in ordinary cuts. Where two teams submit a plan at a rover and are cut off for 30 hours, on seeds 1 to 4:

| A lander joins | On time | Metadata a task | Link bytes over raw bytes |
| --- | --: | --: | --: |
| when the rover is overdue (b7c0537) | 97.35% | 1.16 kB | 3.83 |
| after a quarter of a deadline (de2f2c0) | 97.35% | 1.47 kB | 4.10 |

The two commits also differ by a few minutes of other changes. The gain was shown only in a test of seven nodes, where all of a
destroyed rover's plan is on time. A quarter more metadata in such a cut was judged a fair price for not losing a whole plan.

## An heir in the wrong basin

[A rehearsal on eight machines](../runs/fifty-machines.md) destroyed the home of the second of two basins, and a lander of the first took over.
The first guess was that it had lost all news of the second basin, and held every lander there to be overdue. A trace showed otherwise. It
was one of the plan's first witnesses, as the forecast gave it much time with the home, and among witnesses the lowest number came first.
But its link to the home had been its only good one into that basin. In `sim`, that plan had 134,346 of 200,010 tasks on time, and
the fleet 82.7% of its ceiling, with 61,911 tasks late for full links. It happened in 1 of 28 seeds of two basins.

Among landers, those that meet a rover that the home met now come first. That too is a replicated fact. The same run then has 196,188 and 99.8%. Ranking by the number of shared
neighbours was not built: it would change with every profile, and nodes that rank differently both take over.
