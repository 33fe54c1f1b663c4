# What the failing mailed seeds were

Seed 132 is taken up in [restarts and letters](restarts-and-letters.md), and 229 in [half-arrived packs](../decisions/half-arrived-packs.md).

Each seed was traced with `corvid swarm --seeds N --trace NODE`. Short numbers count from 3000000000.

## 109: a pack with one copy waited behind packs with two

The last lander had to repair a lost archive's packs, a few at a time. Most had a second keeper, a rover, and each lot of those stayed awake for
twenty minutes. The pack with one copy was not woken once in twelve hours. The earlier guess, that packs were put back before a letter could be answered, was wrong.

A pack now gets the long patience only while none with a single keeper waits. A second line that always goes first was not built, since packs that no
peer takes would starve the rest. The cost is that while such a pack waits, the line turns every minute.

## 10, 88, 153 and 180: the audit compared the wrong edition

The simulator noted the tokens of one edition in two minutes, and held a reader to the last one noted. But a restarted reader can state a narrower scope.
In seed 10 it skipped edition 229, which was cut for the wider scope, and merged 235. Each edition whose scope has narrowed is now noted too. No look was dropped.

## 2002001129: the check went by the schedule

A whim put a name on a rover at 8172 s, before its scheduled time. The rover had no contact until it was destroyed at 9490 s, so the data was never saved.
The check of disks now dates a name by the last put that its node answered, if that came before the scheduled time.

## 132, open: a keeper that restarts often does not delete

A result was cancelled, released and marked before it was accepted, and its home rightly deleted it. One lander kept its marked copy for four days.
The swarm excuses such a result from being final only once the last copy is gone, and that excuse was not widened.

The likely cause was read and not tested: a keeper waits for two sweeps of its own start. Those take hours by letter, and this lander restarted every two or three.

## 229, open: a relay drops a pack's pieces before it is whole

An input of about 40 MB had to cross a rover with a disk of 1 GB by letter. That rover deleted the spooled pieces about a thousand times, often within a second, and the task never ran.
The suspect is `would_crowd_spool`. It shields only packs that are at least as urgent as the newcomer, and none if the newcomer is larger than the room on offer.

## The second reading of changed checks

| Change | Verdict |
| --- | --- |
| A result that was deleted while cancelled need only be accepted at its home | Sound, but it also excused a result of which a live copy was left. It no longer does |
| The report counts a finished plan at its destroyed home | Two tests of takeovers passed on those figures. They now check that each result is final at the heir |
| Abridging was deleted with its tests | Equal tokens on all nodes is stricter than what they checked. Nothing now bounds the runs of an old batch, which is on the disk |
