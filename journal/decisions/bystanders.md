# Bystanders hear of a flood in batches

## The problem

With 183 links that are always up and tasks of 1 ms, real nodes [were short of processor time](../runs/where-the-time-goes.md), and results waited 3.5 s for votes at their home.

A simulation of that case with a tenth of the tasks showed why. Short tasks bring a push every 20 ms, and every fact crosses all 366 directions of the links but those that it came by.
So each step of each task was encoded, decoded and merged by itself, about five times for each node. Facts were 90% of all metadata, at 4.5 kB a task.

## The rule

A result waits only for homes, witnesses and the landers between them. Any other rover is a *bystander*. After a push of N changes, bystanders get no other for N ms, and 1 s at most.
That matters only if it is longer than a beat, so a fleet whose tasks take over a second and are not due within minutes acts as before. The first 11 hours of `orbiter-only` had the same step hash.

A rover with no lander or archive in reach has no bystanders, since its votes go by way of rovers.

A push to one peer is still whole, so the order of shards, the cursors and the sweeps need no new argument. A handoff goes to its taker at once, and a plan, pin or order goes to all.

| 19,990 tasks of 1 ms on 63 nodes, simulated once on a busy host | Before | After |
| --- | --: | --: |
| Facts, bytes a task | 4,530 | 960 |
| The cores of all nodes, ms a task | 2.0 | 1.0 |
| The home's core, ms a task | 0.15 | 0.13 |
| Waiting for votes, typical and at the slowest 1%, ms | 44, 84 | 42, 83 |
| The last result, s | 10.26 | 10.26 |

The cores' time leaves out encoding and decoding, which follow the bytes. Both columns have [the hub's rounds](a-hubs-cost.md), but for their last change. The case has not been run on separate machines again.

**It has a cost.** Twenty rovers behind one lander ran 60,000 tasks of 2 ms, with four seeds. Facts fell to a third. The median result came 0 to 3% later. The last came at the same time in three, and after 20.0 s in place of 16.3 in the fourth. That was not traced.
In a like case the slow rover was never short of news. The simulator starts one job a slot in each step, and gathers events for 10 ms, so it ran tasks of 2 ms at 100 to 400 a second, with the number of its steps.

## What a second reader found

A tester that is a model simulated eight rovers of 16 slots in a line, with 32,000 tasks of 15 ms and a chain of six urgent ones between the third and the seventh. Each figure is of one run.

| Seconds | Before batches | With them, and no exception for rovers without a lander |
| --- | --: | --: |
| Three of the rovers are witnesses: the typical wait for votes | 0.03 | 0.84 |
| The urgent chain | 0.9 | 4.1 |
| Two landers at one end are: the urgent chain | 1.1 | 2.4 |

With the exception, a fleet of only rovers pushes as it did before. Every rover of the case with 183 links has a lander, so that loses nothing. Promise 5 held with contacts of 90 s at 250 kbit/s: in 29 simulated contacts under a flood, and in 18 windows of eight real nodes at 8 times the speed.

## Options that were not built

| Option | Why not |
| --- | --- |
| Relay second-hand facts slowly, and a node's own at once | Every node adds an acceptance of its own on hearing a decision, so few facts are second-hand. A push would also no longer be whole |
| Slow all pushes as changes grow | Each result waits for several in a row |
| Rest for as long as the deadlines allow | A bystander that is 20 s behind could claim what has been done. A second is within a claim's margin |

## The floor, and what is left

Every node hears of every token. At [0.5 µs for a run of news](protocol-cost.md#the-floor), 63 nodes, and a run each for the task and for two packs, that is 0.1 ms a task.
Pushing, encoding, merging and reacting still take about 0.6 ms. Landers and witnesses get every step of every task, and each rover still pushes to its lander what teammates have told it.

**A sol of 20,000 long tasks over the same links gains nothing from this.** Its beat is 20 s already, and nearly every push has news. That is up to 2.4 million messages, whatever the number of tasks.
Promise 5 needs one a minute on each link, so a slower beat could save two thirds at most, and would use up all of that promise's slack. In its first hours the exchange took 47% of the profile: encoding 17, merging 12, reacting 11 and pushing 7.
