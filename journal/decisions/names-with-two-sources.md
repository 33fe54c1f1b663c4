# Names with two sources, and what is built on them

## The problem

Three faults were reproduced on real nodes.

- A plan could make a name that raw data had. The task was flagged only where both copies met, and even
  there the accepted result won, so `get` and later tasks were given other bytes than were put.
- When raw data was flagged after a result had been built on it, the result was served with no word.
- `get --plan` could not write both `site` and `site/0`.

## Raw data under a task's name

`submit` refuses what it can see, but the ledger holds no names, so a node that is out of touch cannot know. The
node that has the raw data does learn of the plan, so it publishes the pack's roll, as it does for raw data that
was put twice. Nothing is sent for a fleet that has no such clash.

| option | why not |
| --- | --- |
| The accepted result wins (as before) | It replaces bytes that cannot be made again. |
| The raw data wins | Readers before and after the news get different bytes with exit 0, and a trace by name cannot tell which side a later result was built on. |
| Skip the task | Its result may be accepted before the news comes, and an acceptance is never taken back. |
| **Refuse the bare name, unless both have the same bytes** | Chosen. It is the rule for raw data put twice, so there is one rule. |

## What was built on a flagged name

| option | why not |
| --- | --- |
| Flag each descendant in the ledger | A flag on a task that is not accepted makes it run on two nodes, and one clash on a shared map would write a fact for every task of the sol. |
| Walk up from the result at each read | The cost of a read is the size of its ancestry, on the node's thread. |
| **Trace down from the causes, away from the node's thread** | Chosen. Withdrawals already worked this way. |

Two things had to change for flags, which come far more often than withdrawals.

- A question waited until the trace was up to date. With a program that never repeats itself, flags come faster than
  a trace ends, so it would have waited until the plan was over. It now waits only for the causes that were known
  when it was asked.
- The reached tasks are ranges. With a hash map, a block in which every task reads every task of another cost the
  product of their sizes.

A descendant is treated as its input is: refused where the input is refused, and else served with the flag. Refusing
all of them would make one outvoted wrong run block a sol's maps, though the input itself is served. The limit is
that a task remembers one cause. Clashes of raw data are traced first, but a result with two flagged tasks behind it,
of which only the second is refused, is served with the flag.

## A name that is also a folder

Refusing such a plan would break plans that ran before, and tasks can read both names. So only `get --plan` changed.
It lists all names before it writes, which costs their memory on the planner's machine.

## A finished task that read `waiting`

A claim gives up on a result that was never saved, so that the task is run again. The planner's view used the same
rule. But that result can still arrive and be accepted, so the view now counts it as `local`.
