# Work across relays, late work, and the rest of cut-off teams

Figures are simulated, one run each. Seeds 9101 to 9103 were not tuned on. [The page on chains](whole-chains.md) has the cost in other regimes.

## Relays

A node without slots was given no work, so teams that meet only an orbiter could not share. The market already prices a node's neighbours' time.
So a relay, or a lander without slots, now takes work for that alone, and sells it on.

| `orbiter-only`, share of the roofline | 9101 | 9102 | 9103 | Mean |
| --- | --: | --: | --: | --: |
| Before | 97.3% | 92.4% | 97.8% | 95.8% |
| After | 99.4% | 96.8% | 99.3% | **98.5%** |

Payload rose by 3%. The regime lets terrain hide the orbiter too. Where it does not, seeds 302 and 304 went from 94.7% and 97.5% to 99.9% and 100.0%.
On 9102, 4,100 of the tasks that are left were run by a team that never sees the orbiter after hour 16.

Two things would have undone it, both found by reading. A slotless holder marked its tasks stranded once their leases ended, which sends tokens to a host without inputs.
It now does so only when nobody has taken any for a while. And it would have kept bulky work for ever, for neighbours whose links were priced as free.

With 15 rovers on real processes, 76.6% of the ceiling was on time, where the simulator has 78.2%, and had 71.2%. That run's audit had four
failures to agree within 60 s, in 568 windows, all with the orbiter. It ran at 500 times real time on a busy machine, so 60 s were 0.12 s. They were not traced.
The build before this change had eleven in the same run, and 68.8% on time.

## Late work

On a basin of seed 8801, 189,744 tasks were accepted by the end, and the first version had 194,684. Nearly all of the difference is one team. It hears of the plan
at hour 22, is in touch for five hours, and is then cut off for good with 5,300 late meshes, while half of the fleet's slots idle. The worth of late work
had no term for a cut, so that backlog was as good on the team as on a lander.

| Option | More accepted | Repeated work, from 5.5% | `tactical` 301, points on time |
| --- | --: | --: | --: |
| The heir claims late work after an eighth of a span of silence | 4,827 | 7.3% | not run |
| Late work bears three times the risk of a cut | 5,041 | 5.7% | -0.24, and -0.19 in `overload` |
| **Twice the risk, as far as the fleet has time to spare** | 4,269 | 5.6% | 0.00 |

That is 194,013, so 670 short of the first version. `tactical` has 90,000 late tasks, and pays with 3 to 4% more payload and 0.5 to 1 point more repeated work.
It ends 300 to 1,600 more of them.

## Cut-off teams

No rule was changed for these. Seeds 9101 to 9103 had 98.9, 99.3 and 99.9% of the roofline before, and 98.9, 99.4 and 99.9% after. So the 97.1% of
[the seeds before](escrow-of-acceptance.md) was their draw, and so is this 99.4%.

| Seed | What is late |
| --- | --- |
| 7301 | Mostly tasks that were run in time, on teams or for a home that an unforeseen cut then hides until the end |
| 7302 | 4,750 meshes of rovers that first meet anyone outside their team at hours 19 to 31, and are due at hour 24.7 |
| 303 | One of the two teams does not hear of the other's plan until hour 31 |

I found no rule that would help these without a forecast.
