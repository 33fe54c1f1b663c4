# What a slot is worth to the rest of the fleet

[The market](prices.md) sees the work of one node, or of two. This entry is about what that misses, and about
how much of the gap to the roofline is left to any policy. Every figure is simulated. Shares are of the roofline, on 63 nodes.

## How we looked

Causes of lateness blame the task that was late, which in a busy fleet is seldom where the time went. So we read the
roofline's dual prices instead: what a minute of each node's slots is worth at each hour. Our idle, repeated and late slot time, at those
prices, is the loss by place and time. We also gave the policy the true contacts as its forecast. What it still loses then is its own fault.

That showed two faults in `overload`, and one cause for both:

1. A team went into a cut of 26 hours that the forecast foresaw, ran out of work after 8, and had nothing useful for 18.
   Meanwhile 16,000 tasks that it could have run never got a slot. The lander that it last met had a short queue, and so no reason to part with any.
2. Heirs with short queues claimed doubtful work, and 2% of all slot time went on repeats. Sure work was waiting two hops away.

A short queue does not mean that slots are cheap. In a busy fleet more work will come, unless the node is cut off.

## The choice

A busy fleet has a *scarcity*: the worth of the least work that is on time, which any connected slot can expect to earn.

- In a trade, a shift in which the forecast isolates its node earns no such thing, so work gains that much by running there.
  A node is isolated when two hours of forecast contacts join it to less than half of the largest group.
- In a claim, the sure work bids for every shift at that worth.

| `overload`, seeds 1, 4, 5, 31, 34, 35 | on time | repeats |
| --- | --- | --- |
| before | 94.7 | 2.0% |
| stocking rovers alone | 95.5 | 2.0% |
| pricing claims alone, in the first form below | 95.3 | 0.6% |
| both, with the constants below | 95.9 | 0.7% |

Stocking gains 3.4 points on seed 4 and nothing where the long cuts are unforeseen. The high priorities lose 0.3%, since fewer of
their doubtful tasks are claimed. For each of those, about six others are on time.

What failed on the way:

- Taking the scarcity off a claim's worth charged it twice on an heir that had a queue of its own. The high priorities lost 0.7%.
- An idle heir hears no loads, so its opinion grew stale, and it left a dead rover's tasks. Only a node that has work now counts on more.
- With three rovers, the one to be stocked met only a lander with a short queue. It took the fleet for idle and handed
  everything back, and the lander handed it over again: 260 of 360 tasks. So a node now tells its peers how busy it finds
  its surroundings, half of each observation is such hearsay, and a trade uses the mean of both opinions. That gave 336. On 63 nodes it changes nothing
  (-0.03 ± 0.04), so it is kept for small fleets alone. Peers without slots used to count as idle.

We also let each side of a trade pay the scarcity of its own surroundings, so that work would flow from a busy team to an idle one
before the team's queues were full. `thin` stayed at 96.4 on five seeds, and `reference` repeated twice as much. It was taken out.

## The constants are flat

We drew each of up to 34 constants high or low at random in every run, and fitted their effects, in four rounds of 120 to 230 runs.
Three rounds used a fifth of the tasks, each five times as long and as large, which gave the same shares within 1%. The error of an effect was 0.03 to 0.13 points.

| change | effect | kept |
| --- | --- | --- |
| a brief contact fails 14% of the time instead of 20%, and results leave after 4 runtimes instead of 8 | `tactical` +0.2 | yes |
| less doubt of a forecast that shows no way home | +0.1 | yes |
| a margin for the last votes | high priorities +0.2 in `tactical` | yes |
| moving work must gain 5% in a busy fleet, instead of 1% | 5% fewer bytes on links, 11% less processor time, no fewer tasks | yes |
| the same in an idle fleet | `reference` -0.2 | no |
| less impatience in a busy fleet | +0.2 with the long tasks, and nothing at full size | no |
| less fear of cuts | +0.4 on 15 rovers, -0.2 in `overload` on 60 | no |
| twice as many shifts, or finer groups of deadlines | under 0.1, for 13% more processor time | no |
| a small contact counts for less | `tactical` -0.3 | no |
| no help from neighbours during a foreseen cut | `tactical` +0.1, `overload` -0.2 | no |
| a claim fears a repeat more | repeats -0.2 points, `cut-off-teams` -0.6 | no |
| a claim that is put off fears a repeat less | repeats -0.2 points, high priorities -0.4 | no |

One constant showed no effect in three rounds because the experiment did not really vary it. An effect of exactly zero gave that away.

## What is left

- **`overload`.** On seed 35, the loss at the roofline's prices is nine tenths of the gap, and nearly all of it lies on two teams in
  unforeseen cuts. The roofline stocked them. Stocking every team against a cut would take three times the work that the fleet has to spare.
- **`tactical`.** With the true contacts, a third of the gap is slot time on results that came too late. The rest is order. The roofline
  puts off every rover's meshes by three hours, and fills that time with other rovers' spectral tasks, which must cross two contacts and come
  back within three hours. We put them off by two, and only on rovers that have such tasks at hand. With no caution and no priorities, that gains under 2 points.
- **Teams that hear of a plan late.** We had guessed that their backlog needed prices over more hops. On `reference` seed 31, the
  contacts out of the two teams carry about 4,300 frames in time, and 3,550 were used. The three landers were full throughout. So at most
  a quarter of that gap is ours, and hearsay gained none of it.
- **The roofline's steps** are no excuse. At 8 minutes instead of 30, its bound moved by under 0.05%.
- **A dead rover in a fleet of 12.** The worst seeds are those in which the forecast has the rover's team cut off, and due back in time.
  Nothing tells that death from the cut, and claiming in every foreseen cut would repeat far more than 2% of all work.
