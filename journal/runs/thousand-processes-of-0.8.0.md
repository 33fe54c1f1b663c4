# A thousand processes that all have every fact

## The question for a cluster

Since [every fact goes to every node](../decisions/every-fact-to-every-node.md), a node of a large fleet has all basins' tokens. That was only simulated.
Do 1,000 real processes still play the wide survey with a clean audit, and what does a node then take? The last such run left 28 of a machine's 125 GB to spare, with nothing else on it.
The simulation says 12 MB more for each node, and the machine is shared. So each basin gets a machine of four cores, and the audit one of its own.

## The run

A model played `corvid gen --rovers 952 --sols 1 --seed 71` once, with a release build of b518101f, on 16 virtual machines. Their network was made of tunnels that use their cores, and such machines differ in speed by up to a factor of two.

| | |
| --- | --- |
| On time | 2,993,623 of 3,173,470 tasks, or 98.3% of the ceiling. The simulation had 2,996,583 |
| Raw data | 1,900,502 items, of which none was refused |
| Metadata | 8,744 MB: 13.5 MB for a rover, and 97 MB for a lander |
| Peak memory | 112 MB for the mean rover, and 129 at most. 173 and 193 MB for landers. That counts the shared pages of the program |
| Processor time | 35 s for a rover, and 175 s for a lander |
| **Audit** | **Failed, by one late agreement in 12,473.** No other promise was broken |

**The late one.** At 50 times the speed, promise 5 has 1.2 real seconds. In this window the nodes waited for a processor for 42.5 of the 60 mission seconds. It came in the sixth minute, and two minutes later three machines that were looked at had loads of 8 to 16 on four cores.
So the machines were probably too small. That is no excuse by the audit's rule, which was left as it is. We had sized them by the 1.7 cores that a basin once used on average, and not by its peak.

**Memory.** The one machine that was looked at near the end had 6 GB in use for its 63 nodes. So 1,000 processes need over 90 GB, and no longer fit one machine of 125 GB with their files in memory.
[The earlier run](thousand-processes.md#the-second-full-run) had 49 MB for the largest rover. It is of a much older build, so how much of the rise comes from the facts is not known.
