# What the slowest swarm seeds spend their time on

The median seed takes a second, and some take minutes. Five were traced or profiled, in case they were livelocks.

| Seed | What it does |
| --- | --- |
| 2300100009 | Two idle nodes sent each other a status every 216 ms, for hours. This was a bug |
| 3002000139 | It has 4,009 crashes. Early on, a fifth of the time goes to starts, which replay their notices and spooled pieces, and a fifth to letters. After 38 hours a quarter goes to `send_clocks`, and the process takes 2 GB. Virtual time keeps moving |
| 3001100386 | Its first five hours have 71,000 letters, and 106,000 pieces that starts read from their spools |
| 2300000049 | No part stands out: statuses take 13%, stowing 11% and the checks of invariants 11% |
| 2301781005 | It is a dispute over many tasks. In five hours one lander stores 2,796 packs, and the task that was traced has 11 runs. Later the checks of invariants take 44%, since they go through every pack, and the weighing of what to send takes 23%. Those five hours show no loop. It was stopped without a verdict after 555 CPU seconds of a release build, within its budget of events |

## The statuses

A node's tempo follows the length of the open plans' tasks, even while those only wait. Routine statuses now pause for a thirty-second of the time since the ledger last changed, up to 10 seconds.
Any change restores the tempo, and a status that a change of load calls for never waits for this.

With ten tasks of 30 ms that lack an input, one link carried 1,349 kB in an hour, and now carries 41 kB.

The same pause for chores was built too, and taken out. It made a small backlog's chores cheaper and not a large one's, which broke the test that their cost does not follow the backlog.
So such a plan still costs a round of chores about every second.
