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
  `saved_data_ends_on_two_disks_though_the_last_lander_is_retired`. That was [another](../bugs/lost-copy-behind-a-full-rover.md).

## Slow rovers

The fast rovers were idle after 54 s, and the slow ones ran their own meshes until 186 s. The market measured a wait in each node's own runtimes, so a slow node found ten times the queue just as good.
Now both count in the faster one's runtime, and the longer run is a wait too. Nothing changes between nodes of one speed.

### It cost `drives` tasks, and now holds only on open ways

These are tasks on time, of about 50,650, so 100 are 0.2 points. Each run is `corvid gen --regime drives --rovers 15 --sols 1 --scripts`, with a `duration` of 46,000 s. Every audit was clean.
The first two rows show how the loss was found. The trials are switches in one later build, and *final* has later work of other kinds too.

| Seed | 7001 | 7002 | 7003 | 7004 | 7005 | 7011 | 7012 | 7013 | `unequal`, short, 7301 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before this page's changes | 23,369 | 29,959 | 15,473 | 28,609 | 29,989 | | | | |
| With them | 23,117 | 29,498 | 15,065 | 28,824 | 29,669 | | | | |
| Trial: the longer run always counts | 23,235 | 29,710 | 15,308 | 28,888 | 29,769 | 36,706 | 24,828 | 28,875 | |
| The same, with `IMPATIENCE` 1% higher for timely work | 23,636 | | 15,411 | | 29,796 | | | | |
| It never counts | 23,368 | | 15,817 | | 29,962 | | | | |
| It counts in proportion to the fleet's slack | 23,544 | | 15,512 | | 29,958 | | | | |
| Only with a slack of 0.9 | 23,754 | | 15,686 | | 29,721 | | | | |
| Only if the shared work needs under an eighth of the time left | 23,526 | | 15,773 | | 30,000 | | | | |
| Only if the way is open to the market's horizon | 23,368 | 29,938 | 15,817 | 29,016 | 29,962 | 36,581 | 24,912 | 28,635 | **2.29** |
| The same, with no claims from the vanished | 23,368 | | 15,817 | | | | | | |
| **Only if it is open until the shared work ends** | 23,874 | 29,938 | 15,817 | 28,884 | 29,982 | 36,794 | 24,912 | 28,654 | 1.49 |
| 0.7.0 | 23,419 | 29,631 | 15,497 | 28,524 | 29,734 | 36,524 | 24,814 | 28,415 | |

| Seed | 7001 | 7002 | 7003 | 7004 | 7005 | New: 7021 | 7022 | 7023 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.7.0 | 23,419 | 29,631 | 15,497 | 28,524 | 29,734 | 22,788 | 33,398 | 35,669 |
| Final | 23,757 | 29,828 | 15,621 | 29,372 | 29,834 | 23,596 | 34,602 | 35,500 |
| Points | +0.7 | +0.4 | +0.2 | +1.7 | +0.2 | +1.6 | +2.4 | **-0.3** |

The chosen rule gains 0.4 points by itself, as the mean of eight seeds, from -0.4 to +1.3. With it, `unequal` takes 1.57 times its limit and `killed` 1.18, on seed 7302 with 200,010 short tasks.
The horizon was the first choice, and lost. It is set by the slow node's own backlog, so it probably outlasts the open way just when work should move.

**One seed says little.** A change of 1% in one constant moved seed 7001 by 0.8 points. Claims from the vanished had seemed to cost 0.25 there, and changed nothing on either seed once switched alone.
Why the rule costs tasks where links come and go was not traced. So its only test is of the condition itself, in `prices/ways/lag.rs`.

## Hot inputs

Half of the rovers never got any of that work. While a pack was on its way to one peer, none of its tasks was offered to another. A pack that leads 128 ready tasks is now offered to all.
[Offering only the tasks that are left](stragglers.rest-of-a-hot-pack.patch) gave 1.41 on seed 1. But each peer takes half of the rest, so 16 rovers around one lander took 2.1 times their limit.
Spreading such an input as cache was not tried, since it would go to every node whether or not that is needed.

## What it costs elsewhere

These were taken before the three corrections of the claims.

| | Before | Now |
| --- | --- | --- |
| `tactical`, `overload`, seed 7001: on time | 119,058, 162,846 | The same |
| `reference`, against a build without open ways too | 191,126 | 191,106 |
| `drills dead-rover`, 12 rovers, seed 101, against that build | | Nine rows of twelve are the same. On time: -0.2 and +4.9 points. Waste: +0.3 and -1.6 hours |
| `drills leases`, likewise: late, and wasted slot hours | 0.90%, 14.1 | 0.70%, 14.2 |

## What is missed

- **`drives` is 0.3 points below 0.7.0 on one seed of eight,** where 0.2 are allowed. It was not run at full size, and `unequal` was not run again with ordinary tasks.
- **A kill in a fleet's first three hours.** With `--no-cut` the plan comes at time 0, no link has a past, and the leases are long. It takes over 6.7 times the limit, as before.
- By the code, the same holds for a rover whose only link has been cut lately, for two linked rovers that die together, and for an heir that dies with what it has claimed.
- A link's break is noticed after 20 s, so a kill costs that much in any plan.
- Chains of ordinary tasks are the nearest to the target. Their last steps run one after another on a few nodes, and the last result waits up to 200 s for its pack.
