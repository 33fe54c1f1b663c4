# Who votes on one rover's urgent plan

## The problem

A plan that is near one rover had its basin's witnesses. In [the fleet of urgent maps](urgent-work.md), with a plan for each burst and no `witnesses`, 76 of 320 maps were on time, and 243 were late for votes.
[Giving all such plans to the team](escrow-of-acceptance.md#a-plan-that-is-near-one-rover) had lost before: a dead rover's 5,000 tasks then wait for a team that may be cut off.

## The choice

The witnesses must follow from the plan and the fleet file alone. So the plan's own content decides: it goes to the team if a task has priority 9, or at most an hour.
Such work is of no use after a wait for a lander, and other work keeps the basin's votes. A short deadline alone would miss a drive that is submitted hours ahead.
The same maps are now 319 of 320 on time, and the dead-rover drills pass. The price is that a lander's urgent plan for one rover waits for that rover's team.

A new rule changes ids. A node finds a stored plan by its file, but a file that was submitted before an upgrade, and again where that is unheard of, would become two plans.

| Option | Verdict |
| --- | --- |
| Change the rule for all fleets | One file could be two plans |
| A key that the client adds to new plans | The same, since the id covers it |
| A second handover | It would refuse urgent plans until every node has signed twice, which takes days. Not built |
| The signed fleet file says which rule the fleet began with | Chosen. It is one more value of `since` |

Other fleets, and plans with no `near`, get a warning with the line that names the team.
