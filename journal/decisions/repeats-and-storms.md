# Repeated work, and what a storm leaves behind

All figures are simulated, one run each, with clean audits. Seeds 301 to 303 were tuned on, and 9201 to 9203 were not.
The small storm is `--regime storm --rovers 20 --sols 6 --groups 20 --grain 10`. The figures after a change also had a form of the
[rule for raw data](payload-and-urgent-results.md) and of the rule for claims in a storm, both of which were then left out.

## Foreseen cuts

Most repeats in `reference` 301 were tasks held by a team whose cut the forecast had right, and which came back under two hours
before the deadline. [K17](../bugs/k17-dead-rover-claimed-too-late.md) had made heirs doubt such a holder like any other.

| Option | Repeats in 301, % | Tasks on time |
| --- | --: | --: |
| Before | 8.0 | 194,220 |
| An idle fleet hands less work into a foreseen cut | 5.4 | 194,228 |
| Trust the forecast unless the holder owes over 70% of what its own slots can do (chosen) | 3.8 | 194,106 |
| Both | 3.8 | 194,084 |

K17 tried nearly the same rule, and it failed because each claim made the rest of the queue fit. The finding now stands until the holder is heard of.
On 9201 to 9203, repeats went from 5.4, 11.6 and 8.3% to 0.6, 1.7 and 0.5%, and tasks on time moved by -116, +4 and +13.

On 9201, no other regime that was run lost over 0.2 points: `home-lost` had 333 fewer tasks on time, and `tactical`, `thin`, `overload`, `lander-lost`, `cut-off-teams` and `rich-chains` had more.

With a prototype that doubted long queues less than this does, the dead-rover drill stayed at 100% in 49 cases of 12 to 37 hours. Twelve cases of 6 hours had 89.2% against 89.4%.
The price is a case that the drill does not stage: a short queue whose rover dies in a foreseen cut is claimed only once it should be back.

## Claims in a storm

After 48 hours every keeper of an input took its holder for lost. Now the time in which a node heard of nobody does not count.

That rule first made seed 14 of `so_do_two_plans_with_the_same_names_and_each_builds_on_its_own_results` fail, through an older bug.
A task had five saved results that all differed, and a sixth that went unsaved with a disk. Only a claim gives up on such a run, and after five results nobody claims.
So the task read `saved` for ever, and not `disputed`. Its state now leaves out an unsaved run once no more are asked for.
The first guess, that an idle node should have run it a seventh time, was wrong.

| Small storm, 301 | Repeats, % |
| --- | --: |
| Before | 14.0 |
| A node that is alone claims no late work | 4.1 |
| Nor for six hours afterwards | 3.2 |
| In place of both, that time is left out of a holder's silence | 3.1 |
| And out of the time for which a holder has stalled (the patch) | 1.9 |

Seeds 9201 to 9203 have 1.4, 1.5 and 3.0%, where 9201 had 10.8%. With 60 rovers, 301 went from 15.2% to 2.1% under the third row.
A home that is alone still claims, since its planner can read the results. That is about 0.7 points.

Two wrong guesses. The policy first kept this memory, but it is asked only when there is something to claim, so a lander that got
the inputs after the storm knew of none. And two tests showed that retries and second runs must not wait longer than before. The figures lack that exception.

## Late tasks after a storm

With 60 rovers, 301 had 61,453 tasks on time. None of the spectral tasks that were due five hours after the storm was among them.
A mean wait grows with the square of a gap, so after 74 hours of storm every link seems to take about 26 hours, and such work looks hopeless.
Gaps are now timed by a clock that stands still in a blackout.

By itself that took the small storm from 19,965 to 20,282 on time, of a roofline of 22,553, for 4% more payload. With all changes, 9201 went from 19,807 to 20,521.
With 60 rovers, 1,417 of those spectral tasks are on time, and 62,306 in all. But 466 fewer of the next sol's meshes are, and 3,500 fewer tasks are accepted by the end.
Other changes to sharing and hauling lie between those two runs, and neither loss was traced.

With the rule for claims, 301 has 62,280 on time, and repeats 1.6% of its work where it repeated 15.5%.
The untuned 9301 to 9303, with 60 rovers, repeat 1.5, 3.5 and 1.6%. Their mean of 2.2% just misses the aim of 2%.

### How much of the gap can be had

The roofline of 70,633 had steps of three hours, within which data crosses any number of contacts. That is most of the five hours that some plans have here.
Each sol's plan alone, in steps of 30 minutes, gives 68,463 in all, with the last sol at its ceiling. So the storm is at 91.0%, and not 88.2%. The other 6,183 tasks are these:

| Tasks | What they are | What it would take |
| --: | --- | --- |
| about 2,000 | Open when the storm begins | Knowing of it. Nearly all slots in reach ran work that was on time until then, and the roofline lets each plan have them all |
| about 2,300 | The first sol after it | 1,259 waited for a team to hear of their plan, and 871 for links that were full, with three sols of raw data to move |
| about 1,000 | Due five hours after it | Spreading two rovers' work over the basin in one or two contacts |
| about 900 | The first sol, nearly all in a team that hears of its plan with three hours left | The same |

Only the last two rows need neither foresight nor the links of raw data. They are the case of `tactical`, and I found no rule for them.
**So the gap is not halved:** the small storm has closed about a tenth of it.

## Nights off

Seed 301 has 65,174 on time, of a roofline of 70,252. Steps of one hour give 69,955.

- Slots are the limit: about 2,070 hours a sol, for 2,370 of work.
- About 700 slot hours go to runs that begin in time and end up late.
- A team that is cut off runs out of work, and hears of the next plan up to a sol late. A rich rover's queue then spreads to few other teams.
- 386 tasks are late for votes. Those that were looked at ran on a lander at night, and were accepted at dawn.

The gap is about 700 slot hours. About 340 were spent on runs whose results a cut then kept from home, and 65 at night for want of votes. Most of the rest is idle time in cuts.
A true forecast gains only 614 tasks, since at dawn there is little ready work to stock a team with. Counting all priorities alike, as the roofline does, *lost* 1,800.

The market knew that a node's own slots sleep, but not that its neighbours' do. Runs that should be alike differ by about 200.

| Option, on 301 | On time |
| --- | --: |
| Before | 65,352 |
| Neighbours lend no time while they sleep | 65,558 |
| A peer is busy by the share of its waking time that is taken | 65,522 |
| **Both** | 65,528 |
| Both, and shifts that reach past the night | 65,203 |
| Less fear of unforeseen cuts | 65,311 |

Both gained 548 on 302, and 225, 270 and 166 on the untuned 9301 to 9303. A fleet that states no sleep or budget is not affected.
**That is about a twentieth of the gap, or a third of what a true forecast gains.** The regime is an overload, and `overload` has a gap of the same size.

Its test first asked that no work at all be taken for sleepers. That was never so: work that will be late anyway still goes to them, 50 tasks against 192.
