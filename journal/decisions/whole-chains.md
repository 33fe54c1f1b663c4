# Moving whole chains

Figures are simulated, one run each, as a share of `tools/roofline.py`. Seeds 301 to 307 were tuned on, and 9101 to 9103 were not.

## The problem

Only ready tasks moved. In `rich-chains` a peer ran one step, and the next waited on the first rover for that result to come back.
On seed 301, 17,700 tasks were unfinished at the end.

## What it gained

| Seed | 9101 | 9102 | 9103 | Mean | 302 | 304 | 305 |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Before | 89.9% | 91.2% | 91.3% | 90.8% | 90.9% | 87.3% | 90.5% |
| After | 99.9% | 100.0% | 100.0% | **99.9%** | 96.2% | 92.9% | 97.5% |

The new seeds are kind: the mean of all ten is about 98.5%, with four of them from earlier builds. On the new seeds payload rose by 8 to 12%,
metadata by a tenth, and repeated work from 3.7% to 4.7%. With 15 rovers on real processes 92.9% of the ceiling was on time, where the simulator has 95.8%, and had 83.7%.

On 302 and 304 the busiest rover is cut off until hour 29 or 26, and its chains then have 180 steps to make in under eleven hours. The roofline takes no account of order.
On 305 its team is cut off for good at hour 26. I take it that frames which had not drained block the steps behind them, but did not check.

## What each part gains

| Part | By itself |
| --- | --- |
| Queued steps are sold as ready work, and go with their head | +6.8 on 301, +4.5 on 302 |
| Heads run first and in turn, plain tasks go first, and steps whose frames came later follow too | +2.3 and +0.1, measured only together |
| Steps that were left behind follow in later contacts | +0.8 on 302, +1.4 on 304 |
| A chain's first packs cross first, in one build with smaller changes | +0.6 and +0.8 |
| A claim takes the rest of the chain | About +0.5 on 305, and -0.1 on 301 and 306, in one build with the first row below |
| An idle heir claims steps early | Under 0.03. It stays because the test of a lost rover fails without it |

## What lost

[The patch](whole-chains.switches.patch) is the prototype, with all but the last of these as switches.

| Option | Result |
| --- | --- |
| Steps that were left behind go to any lander | +0.4 on 302, nothing on 304. The final build has the same without it |
| Count only the steps that can cross now, and so hand on more chains | -0.7 on 301; milder forms +0.1 to -0.5 |
| Wait for the inputs of 20 steps, not 8 | -0.7 and -0.5 |
| Give no chain to a rover with half an hour of work | -0.5 and -0.9 |
| The holder of the later steps claims the earlier ones back | -0.3 to +0.2, for up to two points of repeated work |

I first let a step follow only if it had once been queued on its node. A step whose frame is taken after its chain has left never is, and chains crawled for most of a sol.

## What it costs elsewhere

Seed 9101, with [relays and late work](relays-and-late-work.md), in points of all tasks. The two builds also differ by unrelated changes to draining and acceptance.

| `reference` | `tactical` | `overload` | `thin` | `dense` | `lander-lost` | `home-down` | `home-lost` |
| --: | --: | --: | --: | --: | --: | --: | --: |
| +0.01 | +0.30 | +0.03 | +0.01 | -0.04 | +0.01 | -0.03 | -0.02 |

A plan that is under three tasks deep is not indexed. In any other, each held step takes an entry in two maps.
A task that reads two results of its plan is no step, so a chain of diamonds still moves one link at a time.
