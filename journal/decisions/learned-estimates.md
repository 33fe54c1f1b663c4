# Learning runtimes and output sizes

## The problem

Queues, lots, leases, claims and room all took the planner's estimates as true. On four real one-slot
nodes, 40 tasks of 1.5 s that were estimated at 15 ms, beside 40 of 10 ms that were estimated at 60 s,
took 60 s, as on one slot. With true estimates they took 20 s.

## What is learned, and where it is kept

These were weighed by argument, and only the last was built.

| option | verdict |
| --- | --- |
| Each run's time in its token state | Every cell would differ from its neighbours, which ends run-length coding. |
| One factor for each kind | The example above has two blocks of one kind that are wrong in opposite directions. |
| One factor for each block, and each node's counts | State grows with plans times nodes. A new plan is minted before anything is known of it, and a plan of one task never learns. |
| **One correction for each class**: a kind's version with estimates of the same binary order | It carries over to the next plan. The 256 latest are one shard, and estimates that hold add nothing. |

The cost is that two blocks with the same kind and estimate but different true times are averaged, and
that a plan which reuses an estimate for different work starts with the old correction.

A node tests its own runs against the fleet's figure after 3, 6, 12, 24 and 48 runs, and speaks only
beyond 3.2 standard errors. So a threefold error shows after three runs, and one of a quarter after 48.
A run counts for at most eight times the median, so that one frozen node does not mislead the fleet.

## What each part gained

| the example, on real processes | time |
| --- | --- |
| before | 60 s |
| learned, and sent at the usual pace | 48 s |
| sent at once, and every peer answers with its load | 20 to 22 s |
| true estimates | 18 to 20 s |

**Wrong guess:** that knowing the runtime was enough. The node knew after 4.5 s. But the pace of its chatter
had been set by the wrong estimates too, and work is shared only when a peer says that it is idle.

Simulated sols of 200,000 tasks, one run each. The true work is the same in each row, and every estimate
of runtime and output is a third of the truth, or three times it. Changes are in `on_time`.

| policy | sol, seed | right | too low | too high | too low, no learning | too high, no learning |
| --- | --- | --: | --: | --: | --: | --: |
| prices, a later build | tactical, 2 | 152,459 | -0.43% | -0.23% | -1.77% | **-6.08%** |
| prices, a later build | overload, 2 | 174,520 | +0.14% | -0.23% | -0.17% | +0.24% |
| prices | tactical, 2 | 151,900 | -0.53% | -0.19% | | |
| prices | tactical, 3 | 143,885 | -0.17% | +0.24% | | |
| prices | overload, 2 | 174,566 | -0.06% | -0.37% | | |
| prices | overload, 3 | 178,448 | -0.15% | -0.58% | | |
| prices | thin, 2 | 192,977 | -0.04% | -0.10% | | |
| ladder | tactical, 2 | 142,175 | +0.01% | -0.06% | +0.24% | +1.33% |
| ladder | tactical, 3 | 134,792 | -0.30% | +0.01% | | |
| ladder | overload, 2 | 175,617 | +0.28% | -0.15% | +0.79% | -0.59% |
| ladder | overload, 3 | 179,197 | -0.22% | -0.08% | | |
| ladder | thin, 2 | 192,905 | +0.03% | +0.01% | +0.04% | +0.04% |
| ladder | thin, 3 | 196,144 | 0.00% | +0.01% | | |

Prices weigh work against the time that is left, so with short deadlines they need the true runtimes. In
`overload`, learning gained them nothing, and high estimates without it made fewer duplicates (1.0% against 2.5%).

**Wrong guess:** that the ladder would suffer without learning. It levels queues against each other, and a
factor on all of them cancels. Some errors even helped it. What learning gave it was fewer duplicates in
`tactical` with low estimates (11.1% against 15.2%), and 13% less metadata there.

## Left open

- A lease covers the larger of the planner's estimate and the learned one, since the audit holds it to the
  planner's. Leases that were minted before a correction keep their length.
- Only finished runs teach. Three tasks that are a hundred times too long must end before anything changes.
- The default time limit of a run still follows the planner's estimate.

## Corrections that flapped

The benchmark of tiny tasks used more processor time than before, all of it in the agenda. We guessed that the new
sharing handed tasks to and fro, but in the simulator it moved 9,000 of 50,000, and the ladder 21,000. On real processes on
a crowded machine it moved 973,000. Runs of a few milliseconds swung between 10 and 57 with the load, which is gross by any
tolerance, so there were 290 corrections. After each, a node compared its queue in the new units with its peers' in the old.

A correction now stands for a quarter of a second, and twice as long for each that follows soon. On the same machine, one run
each, that gave 9 corrections, 27,000 tasks moved, and 2,600 results a second instead of 900. Tasks of a minute never meet the rule.

Nodes whose true speeds differ had a back-off of their own, counted in runs, with a second threshold for gross errors. The two are
now one rule: the first life is one run, if that is longer than the quarter second. In a unit test, two nodes that differ by 1.5, 2 or 5
times make at most 16 corrections in a sol of one-minute runs. The old rule never held back a ratio over 2.5. The price is that a true
change which follows such a quarrel waits for the life to end, at most 256 runs.
