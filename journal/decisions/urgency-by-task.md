# Passing urgency task by task

## The problem

Urgency was fixed when a plan was read, block by block. Ten urgent tasks that read another plan's outputs lent them
nothing: 0 of 10 were on time (simulated), and now all are. Within a plan they made a whole block urgent, however little
of it they read. `amend` reached only the tasks that it named.

## Where it is worked out

| option | why not, or why |
| --- | --- |
| The submitting node writes it into the needed tasks' cells | It may not know the other plan yet. Taking a loan back needs revisions, and needing every tenth task would cut the token state into single tasks. |
| Each node looks down from each task that it holds | Every review renders and matches a name, and each new plan spoils what was remembered. |
| **Each node walks up from the tasks that need, and keeps ranges** | Chosen. Nothing is sent or stored. |

The walk costs next to nothing on an ordinary sol. A block that is as urgent already is skipped, and an input that has
the shape of a block's name lends to all of it. Names are looked up only otherwise. Past a million in one pass, a block
that may be needed is taken to be needed whole, as before.

A new plan only adds loans. All are worked out again after an order, when a plan comes that an older one reads, and
when a lent deadline has passed. Without the last, a late reader would make its inputs look late too, and so put them
behind everything, though their own deadlines could be met.

Leases are still cut by block, so minting writes the same tokens as before. A loan from another plan does not shorten a
lease, so a needed task on a rover that is cut off is claimed no sooner than its own lease allows.

[The cost on ordinary sols](wide-tasks-and-placing.md#the-cost-on-ordinary-sols) is within the noise.
