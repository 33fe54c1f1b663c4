# Ballast in the swarm

**Problem.** Testers that are models showed 23 bugs at the limits that no seed had met. The swarm's cases had few absent names, no long rows and no full cache, and gave all work 96 hours.

**Choice.** Seeds whose millions digit is 8 have tiny limits, and work far above them that can never go on. They link nodes in rows, in rings or through one rover, and half put each raw item twice. Other seeds are as they were.

| Option | Verdict |
| --- | --- |
| Ballast, with the usual check of progress | Not enough by argument: a window that only turns is done in ten hours |
| A deadline for every task | Not built. Storms, leases and slow kinds would each need an excuse |
| **A probe, once all else is done** | Built. A fetch and a task of low priority have 30 minutes |
| Check the ladder at every deletion | Not built. The check would need the node's own notion of idle, and so repeat its mistakes |
| **A flood at the end** | Built. A cut-off node takes raw data until it refuses, and the check goes by its disk and the audit's holders |

Each check catches a planted bug. The flood looks only at raw data and pins, and not at where released data stands on the ladder.

**What the first 60 seeds found.** Two probes failed, since [data waited for a link that had ended](../bugs/data-waits-for-a-link-that-has-ended.md). The probe now begins four hours after the last storm, which that fix needs.
Seed 2008000047 lost a repeated put whose first copy had rotted. That was the simulator's fault: the daemon [reads that copy first](../bugs/put-discarded-for-rotten-copy.md), and now the simulator does too.

**A wrong guess.** The first ballast had tasks with one absent input each. Such a task waits for its lead input without asking, so it filled no window, and the planted bug was caught only by chance, until other changes shifted the seeds. Each such task now has its lead, and lacks 80 others.

**Cost.** A seed takes about 13 CPU seconds. Five run in the tests.
