# The outlook

## The problem, and how we knew

A planner with 39 minutes left and 270 tasks waiting got no warning, and 125 tasks missed. A plan with five times
too much work read like a healthy one. The targets, halfway to a deadline and in each regime, were a median error
under 3% of the tasks, the truth in the range eight times in ten, and a median width under 10%.

## The choice

The node sorts the ledger's runs of tasks by lane, holder and next step, for all open plans. The policy gives each
kind a chance (`prices/outlook.rs`) from the parts that scheduling uses: the suspicion of a silent holder that
claims use, the ways home, and one market in which the lanes bid for the whole fleet's slot time. What each factor
takes away is the loss that is named after it. The range is the same sum with hopeful and with gloomy constants. It
is not a statistical interval.

- The policy is asked through `&self`, with routes and ways of its own. The shared ones sample lags when they are
  asked, so a planner's question would have changed later choices.
- It is a call of its own, and not a field of the status. `wait` polls the status, and a listing has thousands.
- It runs on the node's thread. At four moments of a simulated tactical sol, with 200,010 tasks on 63 nodes, it took
  8 to 17 ms. On four real nodes, `corvid status` took 20 ms for 200,000 tasks that had not begun.

We built no rival, such as an extrapolation of the pace so far, so we do not know how one would score.

## What we tried

All figures are simulated, as shares of a plan's tasks, over eight regimes. Regimes of one seed share most of
their contacts, so a row is worth three or four independent draws, and the seeds move it as much as the constants do.

| constants | seeds | median error | truth in the range | median width |
| --- | --- | --- | --- | --- |
| heirs rescue 40% of a silent holder's work, and 30% of what has no way home is rerouted | 1 to 3 | 1.5% | 15 of 27 | 6.3% |
| neither happens, work runs later, and the low case is gloomier | 1 to 3 | 1.5% | 20 of 27 | 9.3% |
| the same | 11 to 13, new | 2.3% | 21 of 27 | 8.8% |
| **and the high case keeps 20% of the loss to no way home, not 60%** | 21 to 24, new | 3.2% | 32 of 36 | 12.6% |

The wrong guess was that others make up for a cut-off holder. Its inputs are cut off with it. Dropping that guess
brought the worst error on seeds 1 to 3 from 12.2% to 6.7%. The last change moves only the high figure, so the rise
of the error to 3.2% is the seeds'. It trades width for coverage, and we chose a range that holds.

A test found another fault. Before routes are learned, the scheduler takes a delay to be an eighth of the time left,
which cost four linked rovers a tenth of their slot time. The outlook now uses the age of the news there.

## Where it stands

On seeds 21 to 24, with the constants in the code. A positive error is too hopeful.

| regime | median error | worst error | truth in the range | median width |
| --- | --- | --- | --- | --- |
| reference | 2.5% | -4.3% | 4 of 4 | 9.3% |
| tactical | 5.1% | +6.9% | 3 of 4 | 21.8% |
| overload | 3.0% | +6.2% | 4 of 4 | 14.2% |
| thin links | 3.7% | +6.3% | 3 of 4 | 13.1% |
| a lander lost | 0.3% | -1.6% | 4 of 4 | 11.7% |
| cut-off teams, two plans | 3.2% | -11.2% | 6 of 8 | 15.9% |
| home lost | 3.1% | -5.8% | 4 of 4 | 10.3% |
| home down | 3.2% | -6.0% | 4 of 4 | 10.3% |

Only the reference regime meets all three targets. As we read the losses:

- A cut team comes back in time or does not, and is several per cent of a plan. The mean of the two is wrong either way.
- Tactical is always too hopeful. A third of its data is yet to be taken, and home does not know when it will be.
- The bytes on links are not counted, and neither is a team's never having heard of the plan.
- The fleet's slots are one pool, though work cannot move freely in it.
