# When to claim

A lease says when a claim is allowed. This entry is about when it is wise. Claiming early repeats
the work of a rover that is only cut off, and claiming late misses deadlines. Figures are simulated
unless marked. [The measurements](../../docs/measurements.md) have the current ones.

## The choice

An heir claims at the last moment that still meets the deadline, and only what cannot wait. Over
72 mixed cases with 5,000 tokens each:

| claims | late | wasted slot hours |
| --- | --- | --- |
| by everyone, when a lease of 1 h ends | 1.83% | 39.7 |
| by one heir at a time, lease 1 h | 2.02% | 23.5 |
| the same, 2 h | 3.26% | 20.8 |
| the same, 4 h | 12.73% | 18.5 |
| the same, 8 h | 20.14% | 15.3 |
| at the last moment | 5.07% | 10.6 |

No one length serves both a 6 h and a 37 h deadline. On the tuning seed the last moment had fewer
late tasks than a lease of 1 h (4.60% against 4.75%). That did not hold on new seeds.

## How late is the last moment

On the reference scenario, seed 2:

| option | shortfall from the ceiling | duplicate share |
| --- | --- | --- |
| a margin of 3 h, and heirs count on twice their own slots | 2,744 | 2.85% |
| a margin of 2 h | 2,620 | 1.90% |
| also trust the forecast about a cut that it foresaw | 2,529 | 1.32% |
| a margin of 1.4 h, and three times their slots | 2,480 | 0.94% |

The wrong guess was that earlier claims would save more tasks.

## What the dead rover showed

A log of the claims on a silent rover's 5,000 tokens showed four faults.

1. The margin and the silence before a claim were a sixteenth of the deadline. At 6 h that is 22
   minutes, less than the wait between two contacts. Both are now 90 minutes, or a quarter of the
   deadline if that is less.
2. A second lander claimed what the plan's home had claimed since they last met. Now an heir judges
   as of its latest news of home.
3. Rivals all started from the back of the queue. Now only home does.
4. The forecast was trusted about a rover that could not finish its queue even if it came back as
   foreseen. In one case the first claim came after 5 of 6 hours.

With 20 rovers on seeds 1 to 3, and eight pairs of deadline and fate (120,000 tasks):

| changes | on time, dead, 6 h | on time, cut off 8 h, 6 h | ran twice in one group |
| --- | --- | --- | --- |
| none | 36.6% | 78.6% | 4,769 |
| 1 and 2 | 44.4% | 89.6% | 1,040 |
| 1, 2 and 4 | 54.2% | 90.1% | 1,091 |
| all four (chosen) | 54.3% | 90.8% | 792 |
| 1, 2 and 4, and no help is counted on in the last 90 minutes | 54.3% | 95.1% | 2,201 |

The last option repeated more runs, and on a reference scenario it had 379,644 tasks on time against
379,755, so it was dropped. The four changes took that scenario from 379,801 to 379,832 on time, and
its duplicate share from 0.82% to 0.58%. (Other policy changes lie between those two baselines.)

## Small fleets

With twelve rovers, a dead rover's tasks missed even a deadline of one sol, mostly for want of votes.
Two constants suited 60 rovers only: 90 minutes for the votes, and help from neighbours worth twice
a lander's own slots. Each row is 48 cases (`drills dead-rover --rovers 12 --seeds 1,2,3,4,5,6 --cuts 8`).

| option | late | wasted slot hours | ran twice in one group |
| --- | --: | --: | --: |
| the constants | 4.69% | 3.65 | 4,776 |
| help worth its own slots once | 2.47% | 3.80 | 4,222 |
| that, and the votes' way there and back from the forecast, plus an hour | 2.46% | 3.69 | 3,761 |
| that, and five times the usual age of the news of the witnesses in its place | 1.61% | 4.39 | 4,954 |
| help by the neighbours in touch, and four times that age | 1.61% | 4.81 | 5,169 |
| and other heirs judge holders as of their news of home | 1.86% | 4.60 | 3,974 |
| and only an heir in touch with home adapts (chosen) | 1.65% | 4.39 | 3,424 |

The guess was that the forecast would time the votes best. It bought nothing over less help alone, and
the learned age needs no forecast. Its code is in commit 9ef6796, as `forecast-votes=true`.

Less help for every fleet was wrong too: with 60 rovers it raised the waste from 5.8 to 8.0 slot hours,
and saved no task.

The last two rows came from logs of the claims. When a cut-off team passed its last chance, all three
landers claimed its lots in the same ten minutes. And a lander that had not heard from home for two hours
had a larger margin than home, so it claimed what home was about to. Deferring to home only for inputs
that home keeps did not cure that: just the top two copy tokens are known, and home's had been displaced
while it still had the bytes. Letting only home adapt did, but gave back much of the gain where another
lander has the inputs. Ten generated scenarios of 10 and 20 rovers, picked for their misses:

| | shortfall from the ceiling | duplicates |
| --- | --: | --: |
| the constants | 19,967 | 2.69% |
| only home adapts, with [detours](routing.md#a-way-that-is-about-to-close) | 14,539 | 1.58% |
| any heir in touch with home, with detours (chosen) | 12,854 | 1.83% |

On three draws of the reference survey the shortfall moved by +1%, +2% and -7%. On new seeds of the drill,
twelve rovers went from 87.9% to 100% on time at a deadline of one sol. Sixty rovers gained nothing: over 72
cases, 2.45% were late against 2.10% before, and 2.4% of a cut-off rover's tasks ran over twice against 2.8%.

## Claiming what the holder could never do

The drill's rover holds 42 slot hours and has two slots, so with a short deadline part of its queue is late
even if it lives. Home was made to claim that part as soon as the lease allows, counting on the holder and its
silent neighbours for the rest. It bought nothing, and was dropped. With 60 rovers on seeds 1 to 6:

| case | on time, before and after | ran twice in one group |
| --- | --- | --- |
| dead, 6 h | 95.7%, 95.8% | 989, 1,009 |
| dead, 12 h | 98.1%, 97.6% | 1,065, 1,769 |
| cut off 8 h, 6 h | 90.0%, 90.3% | 1,736, 1,731 |
| cut off 8 h, 12 h | 100.0%, 100.0% | 1,064, 1,469 |

So those misses do not come from claims that start too late.

## A loss inside a foreseen cut

The default policy no longer trusts the forecast about a silent holder. [K17](../bugs/k17-dead-rover-claimed-too-late.md) has the reason and the cost.

## Still open

- A deadline of 6 h misses 99%. The claims come as soon as the lease allows, and the slots and contacts
  that are left do not suffice.
- A cut-off rover runs its whole queue, even long after the deadline, when others have surely done
  the work. That is why a cut of 30 h wastes 42 slot hours. Stopping would save them, but a rover
  cannot know that another node had the inputs and the time.

## A result lost before it was saved

The history check found tasks that stayed "local" past their deadline. A rover had run them and was
wiped within a second. It had lost the inputs too, so it could not claim, and nobody claims from a
node that is present. A node now claims its own lost results even without their inputs, and a task
with an unsaved result waits on the node that ran it, not on the token's holder.
