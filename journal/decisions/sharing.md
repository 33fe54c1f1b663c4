# Who runs what: pushing work, pulling it, and how far to trust a rover

All figures are simulated, one run each. "Short" is the shortfall from the ceiling, in tasks of
400,020. The code moved between rows, so only rows of one table are comparable. B1 and B2 are seeds
1 and 2 of the reference scenario, and G2 is `corvid gen --seed 2`, on which about 22,000 tasks
cannot be done in time by anyone ([main-job](main-job.md)).

## The problem

The busiest rover has 242 slot-hours of spectral work a sol and two slots. It needs about eight
other nodes' spare time, and its team has four. Nobody has a view of the fleet that is less than an
hour old, and any rover may vanish for a day with whatever it was given.

## Push or pull

| B1, first version | short | duplicates |
| --- | --: | --: |
| `local`: nothing moves | 57,557 | 0.7% |
| `central`: all tokens on the home lander, rovers are given work in contact | 35,067 | 6.7% |
| `escrow`: tokens start at the data, and neighbours level their queues | 2,655 | 1.9% |

Pulling from a central queue loses because a cut-off team has data and idle slots but no right to
run. Tokens that start at the data keep it working, and levelling spreads the excess over several
hops with no global plan. `central` was later improved so that every lander owns the queue for the
data that it keeps; with all tokens on one lander and the final sharing rule it was 56,000 to
134,000 short on B2, which would have been a straw man.

Inputs cross before tokens. The other order strands a token without its data whenever a contact ends
between the two.

## How much of a rover's time to count on

The first guess was 70%. Less was better: queues then wait on landers, which are never cut off, and
only about an hour of work is exposed on any rover.

| B2, `trust` | short | duplicates |
| --- | --: | --: |
| 0.5 | 2,529 | 1.32% |
| 0.25 | 2,233 | 1.07% |

| B2, a later build | short | duplicates |
| --- | --: | --: |
| 0.8 | 2,858 | 1.51% |
| 0.5 | 2,640 | 1.16% |

At 0.125 the shortfall was level with 0.25 (2,505 against 2,537), so 0.25 stays.

## What failed

- **Late work went first.** Inputs of promised work were sent in order of deadline, so after a long
  cut a team's links carried frames for meshes that were already late, ahead of spectral work that
  could still make it. On G2, fixing that (with a change to room in the same build) took the
  shortfall from 32,041 to 23,034.
- **A peer that was busy looked idle.** Idleness was judged lane by lane, so meshes that were about
  to run were handed to landers with hours of other work. Idleness is now judged over all lanes. It
  did not improve the main number (B2: 2,529 before, 2,640 after), but it cut payload by 2% and,
  with claims weighed by the odds of a return, took duplicates on `--team-plans` from 7.8% to 1.9%.
- **Keeping more of one's own work.** Two hours in place of one: 2,717 against 2,640 on B2. It is
  now half an hour.
- **Later claims exposed wrong hints.** With every `near` hint wrong, tokens waited on cut-off
  rovers that could never run them, and the shortfall rose to 50,225. A node that made the data now
  claims such tokens when their lease ends, which duplicates nothing: 25,123.

## Deadline or priority first

Strict priority starves the first sol's spectral work behind the second sol's meshes, and strict
deadlines let bulk work sink a top priority. Deadlines go first while the higher priority has slack.
On B1, a slack of 6 hours gave 2,657 short with 2.02% duplicates, and 18 hours gave 2,927 with 1.58%.
It is 9.
