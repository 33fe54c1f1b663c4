# The checks are as strict as those of 0.6.0 again

## The problem

A second reader that is a model compared the audit and the swarm with those of 0.6.0. Four changes of design had each been met by loosening a check, or by none.

## What replaces each

A bug was put into the core for a moment, to see each check fail. Tests with written evidence stay for all but the seals.

| Gap | Check | The bug that it caught |
| --- | --- | --- |
| An unconfirmed result on a flagged input need not be delivered | It must not be. An announcement needs two runs by then if the run is unsure, and two nodes under `verify`, by the runs' own records | Announce at once: seed 2005000000 |
| Counted seals passed for drawn | They are drawn, right and wrong. A seal has so many names, and a node that lost nothing grants just the right count | Grant a count that is too high: the same seed |
| A repeat could read any revision | It reads nothing that a revision known to its maker has replaced, unless those fork. A renewed repeat holds its inputs | Make repeats from the file alone: a scripted test. The first seven seeds with revisions missed it |
| Repeated puts were not modelled | One without a pack of its own keeps a copy on its node, or two elsewhere | Renew nothing: a scripted test. Twenty wide seeds missed it |

So the swarm seldom reaches the last two, and scripted tests carry them.

## Options

- **Judge a repeat when its notice comes.** That is after a sync, in which its node may hear of a revision. So the simulator shows it in the step that makes it.
- **Judge a repeated put at the deletion.** Its bytes may lie in an open pack, which the audit does not see. So it notes the deletion, and judges at the end.
- **Draw counts in every wide seed.** One more throw of the dice changes every case, and tests rest on those. Only seeds with a 5 in the millions draw them.
- **Give a seed a time limit.** Its verdict would depend on the machine. It has a budget of events instead.
