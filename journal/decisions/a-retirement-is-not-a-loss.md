# A retirement is not a loss

## The problem

Three witnesses, A, B and C. A and B accept a result while C is cut off. B's disk is rolled back, and an operator retires A, which
lives. B and C opened a term and accepted another result ([K12](../bugs/k12-retiring-a-living-witness.md)). That is one lost disk, so it broke promise 3.

The cause was one exception in `is_settled`: two survivors of three may open a term if the third is retired, because then "the lost disk is known".
But `retire` is also for a rover that is stuck, stolen or merely given up on, and says nothing of its disk.

## Options

| Option | Why not |
| --- | --- |
| Delete the exception | A fleet of three that loses a node and then restarts another never accepts again. Every later plan must name witnesses, and every open one needs a redo |
| Let A vote only under a lease from C | B can still forget what was accepted within the lease |
| Hear a retired node for its acceptances | It flags the second result, and does not prevent it |
| **A separate fact, `retire --destroyed`** | Chosen |

No rule can do without the operator here. To B and C, "A was destroyed and B restarted" and "A lives and B was rolled back" are one history.
If the operator's word is true, A is the one loss that the promises allow, and a rollback of B is a second. So the default is safe, and the
option is safe whenever it is true. Stored retirements are taken at their worst, as plain ones.

## Evidence

The model check had `Retire` among its losses, which could not overlap another. That is why it passed. A retirement now needs no repair there,
and the old rule is a named flaw, `RetirementIsDestruction`, which the search finds in under a second. The known-issue test on whole nodes passes unchanged.

## Cost

In a fleet of three, a plain `retire` after a restart no longer resumes acceptance. A plain one before any restart still does, since two
members that kept their starts open a term of two. Terms of four or more never needed the exception.
