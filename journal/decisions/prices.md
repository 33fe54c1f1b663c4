# Scheduling by prices

What runs next, what a peer is given and what is claimed used to be three sets of rules: a ladder of
deadlines and priorities, levelled queues, and claims at the last moment. They are now one question,
asked of one small market. Every figure here is simulated, for 200,000 tasks on 63 nodes, and is a
share of the roofline unless it says otherwise. [The measurements](../../docs/measurements.md) have the current ones.

## The problem, and how we knew

The ladder was at the limit on an easy sol and nowhere else. On seeds 1 to 6:

| regime | the ladder |
| --- | --- |
| reference | 99.3, 100, 99.7, 97.7, 99.7, 99.9 |
| tactical (short deadlines) | 81.0, 86.2, 86.7, 83.9, 84.0, 89.5, with a tenth of all runs repeated |
| overload | 95.3, 98.3, 97.2, 86.3, 90.8, 95.1 |
| thin links | 93.9, 98.1, 98.7, 89.4, 86.5, 98.7 |

The report called most of the loss "not started", which names no cause. So the first step was
`sim --journeys`, a line for each task with where and when it was ready, ran and was accepted.
Plotting slot time by node, in the colours on time, late, repeated and idle, showed four things:

1. Slots ran tasks that could no longer get home, while tasks that could were waiting. The ladder knew
   a deadline, but not the way home from the node that it ran on.
2. High priorities ran at once though they had hours to spare, and pushed out lower ones that had none.
3. Queues were levelled by length. That moved work to rovers whose last contact before the deadline had passed.
4. Heirs claimed late work from holders that were alive and merely busy. That was nearly all of the repeats.

Each could have had a rule. But the rules pull against each other, and the right balance differs by
regime, which a node does not know. All four are one fault: no choice knew what slot time was worth.

## The choice

A unit of work is worth its weight times the chance that its result is on time. That chance depends on
where and when it runs (`ways.rs`). A node cuts its coming slot time into about a dozen *shifts* that grow
with distance, and its lanes bid for them. This is a transportation problem of some 40 by 30, which
`market.rs` solves exactly by shortest augmenting paths. The prices that it leaves prove the answer
best, and a property test checks that proof on 500 random markets.

| choice | the market | the answer |
| --- | --- | --- |
| what runs next | this node's shifts | the lane that loses most by buying a later shift |
| what a peer is given | both nodes' shifts, with a charge for the bytes | what lands in the peer's shifts |
| what is claimed | this node's shifts; orphans bid with the chance that their holder fails | what cannot be put off |

We wrote the solver, 120 lines, because it runs in every contact and must give the same answer on every
machine. We did not time a general LP library against it.

Prices never travel. Two nodes exchange their lanes, as before, and each works out both sides.
Gossiped prices would be hours old just when they matter.

## What each part gained by itself

Tactical, mean of seeds 1, 2 and 4, with the old transport and the old votes. Each line adds to the last.

| policy | on time | note |
| --- | --- | --- |
| `ladder` | 84.0 | |
| `ladder,pick=prices` | 88.0 on seed 1, from 81.0; 89.0 on seed 4, from 83.9 | |
| and `share=prices` | 91.0 | |
| and `claims=priced` | the same | in overload, repeats fall from 2.1% to 0.2% |

On overload, the three together went from 93.65 to 94.3 at first. The rest of its gain came from one
number, what work keeps of its worth when it is left for neighbours who have not been asked yet:

| that share | overload |
| --- | --- |
| 0.95 | 94.3 (seeds 1, 2, 4) |
| 0.7 | about 1.2 more |
| 0.5 for the first 30% of their time, and 0.2 beyond | 96.5 (seeds 1, 2, 5) |

The wrong guess was that neighbours have time. In overload every node thought so of every other, and
kept work that nobody ever took. But with 0.5 an easy sol scattered work over rovers for no gain. So the share now
follows how busy the peers met lately were, from 0.5 to 0.96.

## The other candidate: greedy marginal value

`pick=greedy,share=greedy` has the same values and no market: each shift goes to what is worth most
in it. It gets 85.0 on tactical, where prices get 91.2. So nearly all of the gain is from displacement,
the knowledge that valuable work can wait, and little from the better estimate of the way home.

## Priority against count

The main number counts tasks, and a planner's priorities say that some count for more. Each
priority is worth `priority-step` times the one below. Tactical, seeds 1, 2 and 5:

| step | on time | high-priority tasks on time |
| --- | --- | --- |
| the ladder | 83.7 | 97,566 |
| 1.01 | 92.0 | 95,191 |
| 1.2 | 92.0 | 96,514 |
| **1.5** | 91.2 | 96,954 |
| 2 | 88.3 | 97,660 |
| 3 | 86.9 | 97,834 |

We chose 1.5. It costs the high priorities 0.6% against the ladder, and brings about 20 lower results home for each
that it loses. A fleet for which that is a bad trade sets `priority-step=2`, and still gains 4.6 points.
1.2 would have scored better on the main number, by making priority mean almost nothing.

Weights were first for a unit of work. Then a long task outbid a hundred short ones of its priority,
though each is one result. Within a priority the weight is now for a result, and each priority starts above the best of the one below.

## What is left, and why

| experiment on tactical | gain |
| --- | --- |
| the true contacts as the forecast | 0.5 |
| that, with no priorities and no caution | to 93.4 |
| twice as many shifts; other chances of a missed contact; other packing times | at most 0.2 each |

So the gap is not the forecast. As we read the plots, the roofline fills the last two hours before a deadline with high-priority tasks that it has put off
until then, on nodes whose next contact it knows to the second. A node that did so would lose them to every
missed contact. It also knows every input's arrival, and moves work at no delay. In overload, the true contacts gain 1 to 1.8
points, and most of the loss is work on teams in cuts that nobody foresaw. With thin links the loss is in teams whose links are full.

The charge for a link's time (`LINK`) changed the tasks on time by next to nothing between 0 and 3. It is kept for the bytes that it saves.

## Claims

A silent holder is far more often cut off than dead, and then runs its tasks all the same. So a claim bids
with the chance that the holder delivers nothing, less a charge for a repeat. Faults on the way:

- Claims of late work after a third more than a plan's span, and a rule for "stalled" holders, made the
  repeats of tactical. Without them, repeats fell from 10% to 2%, and no task was lost.
- Impatience, which is right for a node's own work, made every claim early. A claim has patience instead.
- An idle node may claim a trifle of work early. When every idle node might, they all did. Only the heir may.
- A team that is cut off together is most of what each of its rovers meets. Each took itself for the fleet, and
  claimed the work of everybody else. A node now judges its standing by two hops, and by landers.
- For the same reason, the time for which a holder had been *missed* stood still while its team was with it.
- A holder's team shares its work. Counting only the holder's slots made half of a cut-off team's work look hopeless.
- Home needs time to have its own results confirmed. Without that margin, its last claims were all late.
- A way home that is quicker than usual rests on one or two contacts. Trusting it fully failed one seed
  of the dead-rover drill, so it now counts for up to a fifth less. That cost 1.1 points on tactical, where every
  way is a quick one, so the caution shrinks to 3% as the fleet gets busy.
- An idle heir put its last claims off until the end of its last forecast contact. When that contact came an hour
  early, 124 tasks were late. More caution, less patience and a lower charge for repeats did not help, since each still ended
  at that contact. Claiming a sixteenth of the plan's span early did. It also gave `cut-off-teams` 0.3 points, for 0.5 points of repeats.
- Having the heir count on three or eight times as much help from idle neighbours changed nothing, and was taken out.

We rejected having a cut-off holder put off the tasks that an heir could claim. It would save repeats, but a
cut-off team must keep working on its own data.

## The first shift

Work that fits in one shift sees no gain in being shared. With a day of waiting work, the first shift was an hour long,
and three idle rovers got none of a minute's urgent queue. It is now at most an eighth of the ready work's time.

## Pre-emption

Suspending a run for endangered work first used its own test of urgency, and cost 2.4 points on tactical: it suspended
what the market had just chosen. It now acts only for the lane that the market would pick.

## On new seeds

Seeds 31 to 35 were first run when the policy was finished. Tactical came out better than on the tuning seeds, 93.9 against 90 to 92,
and the easy sols worse: `reference` gained only 0.1 on the ladder, and `dense` lost 0.2. In both, the loss is on teams that hear of the plan late.
The ladder had 0.6 more on `reference` seed 31. Our guess is that it spread such a team's backlog over more hops, since a market sees
only a node's neighbours. We have not shown that. On `reference` seeds 2 and 4, none of these changed the result by more than 0.05:

- counting on three or seven times as much of the neighbours' time, or on getting work to them sooner
- valuing busy neighbours' time at 0.8
- a fifth of the charge for links
- no fear of repeats, or a quarter of the caution

So if there is a gain, it needs prices that travel for more than one hop, and not other constants.
[scarcity.md](scarcity.md) tried that, and found the guess wrong.

Repeats were also higher than in tuning: 4.1% in `cut-off-teams`, where we had seen 1.3 to 2.6%. A claim saves a task only if
the team stays away, and nothing tells an heir whether it will.
