# The outlook

## The problem, and how we knew

A planner with 39 minutes left and 270 tasks waiting got no warning, and 125 tasks missed. A plan with five times
too much work read like a healthy one. The targets, halfway to a deadline and in each regime, were a median error
under 3% of the tasks, the truth in the range eight times in ten, and a median width under 10%.

All figures are simulated unless they say otherwise. Errors and widths are shares of a plan's tasks, and a positive
error is too hopeful.

## The first model: one sum, three times

The node sorts the ledger's runs of tasks by lane, holder and next step, for all open plans. The first model gave each
kind a chance from the parts that scheduling uses: the suspicion of a silent holder, the ways home, and one market for
the whole fleet's slot time. The range was the same sum with hopeful and with gloomy constants. It is in 70231b3.

| constants | seeds | median error | truth in the range | median width |
| --- | --- | --- | --- | --- |
| heirs rescue 40% of a silent holder's work, and 30% of what has no way home is rerouted | 1 to 3 | 1.5% | 15 of 27 | 6.3% |
| neither happens, work runs later, and the low case is gloomier | 1 to 3 | 1.5% | 20 of 27 | 9.3% |
| and the high case keeps 20% of the loss to no way home, not 60% | 21 to 24 | 3.2% | 32 of 36 | 12.6% |

The wrong guess was that others make up for a cut-off holder. Its inputs are cut off with it. No constants met all
targets, since the gloomy case made everything go wrong at once. Tactical's range was 21% wide.

## The model now: 64 futures

We recorded what home knew halfway through 72 sols, beside the fate of every task, and replayed the policy on those
records in a second a try. Outside overload and tactical, nearly all that was late had been held by a node that was
silent for over two hours. So a plan turns on a few events, each worth several per cent, and its range should come from
drawing those.

Each future draws whether each silence is a cut, when that ends, and which cuts are yet to come. The nodes that are
then in touch share their slots, shift by shift. The chances, the ways home, the weights and the market are the
scheduler's own. What is new is the order in time, and the bytes. Draws depend only on the node, so an answer is
steady, and a plan with and without an amendment is put to the same futures.

The figure given is the mean of the middle half of the futures. The median would not add up over blocks and causes,
and the mean of all would tell of a healthy plan that some of it will miss.

The score below is the continuous ranked probability score of the futures, in per cent of the tasks, on the records.
Lower is better. Rows under one heading share nearly all their records.

| change | what it did by itself |
| --- | --- |
| **On about 70 plans** | |
| Futures, with untuned constants | 2.37. Tactical went from 3.8% off and 21% wide to 1.5% and 9% |
| Inputs leave a team only as fast as its contacts carry them, and 3% can be claimed, not 20% | 2.22. Thin's bias fell from +3.1% to +1.2% |
| Tuned constants, and silence put down to the widest cut that explains it | 1.90 |
| **On about 130 plans** | |
| A team is never lost for good | 2.28 to 2.22 |
| A result waits for its votes as long as news takes, up to 15 minutes | No change. Tactical's bias fell from +2.5% to +1.8%, and overload's went from -0.7% to -1.4% |
| A team's contacts limit the results that get home | 2.19 to 2.17. Thin's bias fell from +0.6% to about 0 |

What failed, and our wrong guesses:

- **The futures' own spread is too narrow.** Their middle 86% held the truth three times in four, and missed by little
  where little was at risk. The range is widened by the fourth root of the share at risk. Widening in proportion made
  tactical 14% wide before reference held.
- **A first range held for 74 of 81 plans that it was tuned on, and for 30 of 41 new ones.** Those 41 then joined the records.
- **The search wanted silences never to count as shared.** That was our fault: chains of like silences had joined teams
  whose cut was foreseen to teams whose cut was not.
- **The search wanted slots to be used 101%.** We held that at 96%, since a steady fleet would have been promised more
  than its slots can do.
- **A wait for votes with no upper limit** took the age of the news in a cut for the usual one. The error of cut-off teams
  rose from 2.9% to 4.4%.
- **Letting a team that is back catch up on its exports** changed no figure. We had taken that for why late classification
  is overrated. It stays, since it is the truer rule.
- Twice the shifts gained 0.01, and the share of a team's contacts that carries inputs hardly matters between 7% and 25%.

## Where it stands

With the constants in the code, on ten seeds for each regime that no tuning saw. No two regimes share a seed.

| regime | median error | worst error | truth in the range | median width |
| --- | --: | --: | --: | --: |
| reference | 1.3% | -2.6% | 10 of 10 | 6.6% |
| tactical | 2.2% | +6.0% | 8 of 10 | 8.2% |
| overload | 1.6% | -4.7% | 9 of 10 | 8.9% |
| thin links | 0.8% | -3.3% | 10 of 10 | 5.9% |
| dense | 1.1% | -6.4% | **7 of 10** | 5.5% |
| a lander lost | 1.7% | +4.7% | 9 of 10 | 6.3% |
| home lost | 0.5% | -4.0% | 10 of 10 | 6.2% |
| home down | 1.4% | -3.8% | 10 of 10 | 7.9% |
| cut-off teams, two plans a seed | 2.7% | -35.6% | **15 of 20** | 8.4% |

Every regime meets the targets for the error and the width. Two miss that for the range, which holds for 88 of all 100.

- **Dense** was never among the records. Its three misses are all too gloomy.
- **Cut-off teams** has a plan of two teams with no forecast, whose home is a rover. One cut is half of that plan, and
  all five misses are of it. Its median width and error are far above those of the row, which the other plan draws down.

A build just before, without the limit on a team's results and with a range 3% wider, had ten other seeds. It held for 92 of
100: thin 7 of 10, cut-off teams 16 of 20, dense 10 of 10, and 9 or 10 elsewhere. Ten seeds cannot tell 7 from 9.

## What real processes showed

Eleven nodes ran 570 tasks that took three times their estimate, with 80 s to the deadline and one rover killed. At
submission all were expected. After 13 s the outlook said 405, between 376 and 434, and which block to drop. 390 were on time.

The simulated sols had hidden five faults, which such runs and their tests found:

- The market admitted work by what could run in that shift, so a high priority whose inputs were still spreading lost to a low one.
- With seven times too much work, every holder met some cut, and 72,000 tasks were blamed on cuts. The loss to slots is
  now what a holder that is always in reach would lose too.
- A repeat that was made ahead seemed to have all the time until its deadline, and a throttle seemed to last for ever.
- In a mission's first half hour, with no forecast, a dead holder's silence counted as foreseen.
- The tasks behind a failed one were found in one snapshot and the rest in another, so a test now and then expected them.

With 200,010 tasks, 63 nodes in the fleet file and a forecast, real commands took 66 to 115 ms for `status`, 130 to 190 ms
for `amend --dry-run`, and 230 to 370 ms for `check`. The futures are played away from the node's thread.

## Asking beforehand

A plan that is only checked is cut into lots as it would be, and joins the open plans for one answer. An order is applied
to a snapshot, and the loans of urgency are worked out for that, so raising a map's priority is seen to raise its meshes'.
Without a running node, `check` starts a node in memory and asks it. That keeps one model.

## Measured runtimes

Only the last of these was built. The others were rejected by argument.

| option | verdict |
| --- | --- |
| Show the fleet's learned corrections | They exist only where an estimate is wrong, belong to no plan, and change afterwards |
| Each node's sums, in a shard for each plan | It changes with every run, and would be sent at nearly every contact |
| A fixed sample of tasks, in a shard for each plan | Less traffic, but every node keeps it for good, for every repeat |
| **Each result carries its runtime, and `status` reads a sample** | A logarithm good to 1%, and no state of its own. The figures go when the results are released |

## What it leaves out

- The order of a chain of tasks. `check` lists chains that are too long, apart from the outlook.
- When data will be taken. All inputs are taken to spread evenly until shortly before their deadline.
- The disks of nodes other than home, and inputs other than the lead.
- A home that is down. The node that stands in answers for itself, and was once 22% too hopeful.
