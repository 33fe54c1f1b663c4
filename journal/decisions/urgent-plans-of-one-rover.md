# Who votes on one rover's urgent plan

## The problem

A plan that is near one rover has its basin's witnesses. In [the fleet of urgent maps](urgent-work.md), with a plan for each burst and no `witnesses`, 76 of 320 maps were on time, and 243 were late for votes.
[Giving all such plans to the team](escrow-of-acceptance.md#a-plan-that-is-near-one-rover) had lost before: a dead rover's 5,000 tasks then wait for a team that may be cut off.

## The choice

The witnesses stay. If a rover's plan has a task of priority 9, or of at most an hour, `check` and `submit` give the line that names the team. With it, 320 of those maps are on time.
The regime `drives` has that line in its plans for one stop.

## Giving urgent plans to the team lost

The witnesses must follow from the plan and the fleet file alone. So in [this design](urgent-plans-of-one-rover.patch) the plan's content decided, and an urgent plan went to the team.
Then 319 of the 320 maps were on time with no line, and the dead-rover drills passed. It was merged, and a second reader that is a model took it out again before any release.

That reader cut a team off, on six real nodes and in simulation. Each plan has one task of priority 9, near one rover, and its data is on both sides.

| | The basin's witnesses, as in 0.6.0 | The team's |
| --- | --- | --- |
| The rover submits it | Saved, with a warning | Accepted |
| The rover submits it with the line | Accepted | Accepted |
| A lander submits it | Accepted | Saved, with no warning. Simulated, it is not accepted in 24 hours |
| A lander's such plan is open as the cut begins, and the team submits an ordinary plan of its own (simulated) | Accepted | Not accepted in two hours, since the lander's plan took the team's seats |
| `drives` with almost no bulk, 60 rovers, seed 41: urgent tasks on time | 59.5%, with the line | 60.7%, with none |

[One side must wait](../bugs/team-waits-for-some-of-its-plans.md), so a rule only chooses which. The promise is that a connected group never waits on absent rovers, and the design made two such waits that 0.6.0 did not have.
One task of priority 9 was enough to do that to a plan of thousands. The rover that waits instead is told so at once, and has a cure.

A new rule also changes ids. A node finds a stored plan by its file, but a file that was submitted before an upgrade, and again where that is unheard of, would become two plans.

| Option | Verdict |
| --- | --- |
| Change the rule for all fleets | One file could be two plans |
| A key that the client adds to new plans | The same, since the id covers it |
| A second handover | It would refuse urgent plans until every node has signed twice, which takes days. Not built |
| The signed fleet file says which rule the fleet began with | In the patch. A fleet of 0.6.0 kept its ids through an upgrade and a new file, but never gained from the rule |
