# When the last tasks of a plan are held up

With links up and a lax deadline, a plan should end within twice its limit, also if a rover stops, is slow, or has a hot input. `bench/stragglers.py` stages those cases on the
fleet of `bench/tail.py`, an hour after a cut. Figures are simulated times, so the busy host does not bear on them. Every audit was clean.

## The figures

Each is the plan's time over its own limit. *Before* already has the open ways of the market. *Ordinary* is 4,130 tasks, and *short* is 100,000 with a thousandth of the runtimes.
Seed 1 was tuned on, and its *before* has the first prototype of open ways.

| Case | Before, seed 1: ordinary, short | Before, 7301: ordinary | Now, ordinary: 7301, 7302 | Now, short: 7301 |
| --- | --- | --- | --- | --- |
| Nothing held up | 1.38, 1.21 | | 1.42, 1.36 | |
| The busiest rover is destroyed at the peak | **over 6.7, over 7.8** | **59** | 1.49, 1.37 | 1.62 |
| It is paused for good | **over 6.7, over 7.8** | | 1.49, 1.37 | 1.66 |
| It is off for a quarter of the limit | 1.80, **2.36** | | 1.48, 1.38 | 1.23 |
| It is paused for that long | 1.52, 1.21 | | 1.48, 1.38 | 1.22 |
| Half of the rovers are ten times slower | 1.66, **3.41** | 1.54 (short: **3.38**) | 1.32, 1.27 | 1.45 |
| Estimates are ten times too high | 1.50, 1.23 | | 1.50, 1.36 | 1.22 |
| Ten times too low | 1.41, 1.29 | | 1.43, 1.40 | 1.29 |
| A few tasks take far longer | 1.01, 1.34 | | 1.26, 1.01 | 1.41 |
| Chains of ten | 1.82, 1.55 | | 1.79, 1.79 | 1.56 |
| Three hot inputs | 1.99, 1.20 | **2.27** | 1.64, 1.51 | 1.20 |

At full size, 200,010 short tasks with a kill took 1.19 (seed 7303). Each change bears on rows of its own. The short restart was mended by the market's final rule, and not by these changes. A kill's figure leaves out the 10 to 28 tasks whose frames only the dead rover had.

## A rover that stops

Its tokens waited for 22 hours beside idle slots. The lease was three hours, and the heir then waited for the deadline, since a silent rover is mostly just cut off.

| Option | Outcome |
| --- | --- |
| A backup run without the token | Not built. It would add a case of repeated work to promise 4. |
| Shorter leases and earlier claims everywhere | Not built. [A lease of an hour](when-to-claim.md) wastes twice the slot time or more. |
| Telling by the age of a holder's clock | Not built. By the code, that news lags up to seven minutes a hop, and the limit is 22 minutes. |
| **Its peers say that they have lost it** | Chosen. Under 0.1% of the work was repeated. |

A node lists its steady links in its profile, and each of those peers tells if the link breaks. The node has *vanished* if all do, and no newer profile of its own follows.
So a team that is cut off together has not, nor has a rover that is often cut off. A rover that is cut off alone for the first time cannot be told from a dead one, and its work may run twice.

No claim comes before a lease has ended. So a steady holder's leases only cover their lots, and it is left alone for the old eighth of the span unless it vanishes. A lot of 256 ordinary tasks
still takes over two hours, so such a holder's lots are as small as those that are dealt out. The audit is unchanged, but the least lease that it allows falls with the lot.
A holder's queue was already far longer than one lot. Once a holder is no longer steady, the usual rules apply from the end of the short lease.

Three wrong turns, each found by an old test:

- Claiming at once robbed a rover that had only moved to another basin, since its peer's word outran its own. It now has five seconds and three beats. That took the short kill from 1.50 to 1.62, on different seeds.
- Asking the policy about each ended lease made 3,000 waiting plans too dear. It is now asked once for each holder.
- Nodes told of their links with no plan open. That shifted tests of storage, and showed [one bug](../bugs/further-copy-goes-to-every-rover.md). It also left one dataset on a single disk in seed 29 of
  `saved_data_ends_on_two_disks_though_the_last_lander_is_retired`. **That was not traced,** and may be a bug that other timings meet. To see it, drop the two tests for an open plan in `transport/steadiness.rs`.

## Slow rovers

The fast rovers were idle after 54 s, and the slow ones ran their own meshes until 186 s. The market measured a wait in each node's own runtimes, so a slow node found ten times the queue just as good.
Now both count in the faster one's runtime, and the longer run is a wait too. Nothing changes between nodes of one speed.

## Hot inputs

Half of the rovers never got any of that work. While a pack was on its way to one peer, none of its tasks was offered to another. A pack that leads 128 ready tasks is now offered to all.
[Offering only the tasks that are left](stragglers.rest-of-a-hot-pack.patch) gave 1.41 on seed 1. But each peer takes half of the rest, so 16 rovers around one lander took 2.1 times their limit.
Spreading such an input as cache was not tried, since it would go to every node whether or not that is needed.

## What it costs elsewhere

These were taken before the three corrections above.

| | Before | Now |
| --- | --- | --- |
| `tactical`, `overload`, seed 7001: on time | 119,058, 162,846 | The same |
| `reference`, against a build without open ways too | 191,126 | 191,106 |
| **`drives`** with 15 rovers, seeds 7001 and 7002, of 50,600 | 23,369, 29,959 | **23,117, 29,498** |
| `drills dead-rover`, 12 rovers, seed 101, against that build | | Nine rows of twelve are the same. On time: -0.2 and +4.9 points. Waste: +0.3 and -1.6 hours |
| `drills leases`, likewise: late, and wasted slot hours | 0.90%, 14.1 | 0.70%, 14.2 |

## What is missed

- **`drives` lost 0.5 and 0.9 points,** where 0.2 are allowed. Its speeds differ a hundredfold, so the rule for slow rovers is the suspect.
- **A kill in a fleet's first three hours.** With `--no-cut` the plan comes at time 0, no link has a past, and the leases are long. It takes over 6.7 times the limit, as before.
- By the code, the same holds for a rover whose only link has been cut lately, for two linked rovers that die together, and for an heir that dies with what it has claimed.
- A link's break is noticed after 20 s, so a kill costs that much in any plan.
- Chains of ordinary tasks are the nearest to the target. Their last steps run one after another on a few nodes, and the last result waits up to 200 s for its pack.
