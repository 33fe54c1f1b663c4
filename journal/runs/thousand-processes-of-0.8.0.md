# A thousand processes that all have every fact

## The question for a cluster

Since [every fact goes to every node](../decisions/every-fact-to-every-node.md), a node of a large fleet has all basins' tokens. That was only simulated.
Do 1,000 real processes still play the wide survey with a clean audit, and what does a node then take? The last such run left 28 of a machine's 125 GB to spare, with nothing else on it.
The simulation says 12 MB more for each node, and the machine is shared. So each basin gets a machine of four cores, and the audit one of its own.
