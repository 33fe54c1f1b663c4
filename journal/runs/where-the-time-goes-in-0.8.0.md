# Where the time goes in 0.8.0

## The questions

1. Does the whole sol of real scripts pass its audit on a machine where nothing else runs? [Its three earlier runs](../decisions/rehearsing-real-programs.md#the-first-try-at-full-size) had late agreements, and a busy host was only suspected.
   It needs 32 idle cores for half an hour, and the developers' machine is never idle that long. The smallest set that answers it is one borrowed machine of 32 cores. It is asked again after the changes, which touch the market, claims, votes and the runner.
2. Does [the short case](where-the-time-goes.md#method) end within 1.3 times its limit once the market shares queues? The simulator says so, but it charges nothing for a node's own work.
   On one machine the 63 nodes need more than its cores, so that would be the limit. The smallest set that answers it is one machine for each node, and one for the audit.

## The main job

This is `python3 -m bench.own_sol DIR --time-scale 88`, seed 1. *Before* is a release build of 5a9f84ea. *After* is fd68ad38, optimised but for the link step, which lacks the last fixes and the undoing of three changes for urgent maps.
Each ran once, alone on its own virtual machine with 32 cores of AMD EPYC. The nodes' folders were on its disk, and the survey's files in memory. At 7.4 hours the busiest rover is destroyed, and a lander goes down for 14 hours.

**Both audits are clean.** Each checked agreement in 4,630 of 4,631 windows. None was late, none needed the excuse of a stall, and no run outlasted its runtime.
All accepted results were fetched, and each equals a run by hand. So the late agreements of the three earlier runs did not recur on an idle machine. That does not prove their cause, as the code has changed too.

| In mission hours | Before | After |
| --- | --: | --: |
| **On time,** of 200,010, with a ceiling of 185,323 | **184,218** | **184,127** |
| **It took,** until the last result | **34.3** | **34.0** |
| **The limit:** the last task's data has no way home sooner. The slots alone need 17.8 | **21.8** | **21.8** |
| Times the limit | 1.57 | 1.56 |
| Half the tasks were in, and nine in ten. The contacts allow 6.8 and 12.8 | 10.9, 22.2 | 10.9, 22.2 |
| **Half the nodes, nine in ten, and the last had** | | |
| the inputs of their last task made | 12.6, 21.5, 22.1 | 12.8, 21.9, 22.3 |
| ended their runs | 23.0, 32.6, 33.2 | 23.2, 32.6, 33.0 |
| their results home | 25.1, 32.7, 34.3 | 26.8, 32.8, 34.0 |
| those accepted | 25.2, 32.7, 34.3 | 26.8, 32.8, 34.0 |
| The long tail | 1.6 | 1.2 |
| **One task, typical and at the slowest 1%** | | |
| From its data to its result | 3.1, 24.6 | 3.1, 24.1 |
| Waiting to start | 1.1, 22.6 | 1.1, 22.7 |
| Running | 0.011, 0.028 | 0.011, 0.028 |
| On its way home | 0.6, 8.1 | 0.6, 8.3 |
| Waiting there for votes | 0.003, 0.9 | 0.004, 0.9 |
| **Slots, until nine nodes in ten had ended their runs** | | |
| Computing | 53% | 53% |
| Idle: all waiting work was out of reach | 16% | 16% |
| Idle: no work was left | 12% | 11% |
| Idle: the plan could not have reached the node | 10% | 10% |
| Idle, with its tasks given to others | 4% | 4% |
| Idle, with others' work in reach | 2% | 2% |
| Idle, with a task of its own waiting | 1% | 2% |
| Down or destroyed | 2% | 2% |
| **The machine, for the first 29 hours** | | |
| Processors busy, of which in the kernel; taken by the host | 19%, 9%; 1% | 18%, 8%; 2% |
| Disk busy; flushes a real second; GB written | 25%; 735; 31 | 24%; 767; 31 |
| **Why the last were last** | Waiting for a link | The same |

In both, the last were rover-41 and rover-30. They ended their runs within 23 hours, and their last results came home over 11 hours later, no later than the audit's first way home for them.
The next five ran tasks until about 33 hours, which was not traced.

**So the sol waits for links, and faster code gains it nothing.** Before, 1,105 tasks that the contacts allow were not on time. Of those, 62 are late by the audit's causes, and the rest, by subtraction, were not yet due when the run ended.
After, 66 are late by those causes. The work on speed therefore went to the cases where links are up and slots still idle, to urgent maps, and to costs that grow faster than the job.

## The short case on 63 machines

This is `bench/tail.py --no-cut --write`, played by [`host --play` and `audit`](../../crates/harness/README.md#a-whole-scenario-across-machines) with release builds of 0.7.0 and f31157e7. They took turns, old first, on seeds 7401 to 7403, which nothing was tuned on.
Each rover had a virtual machine with one core, and each lander one with four. Their network was made of tunnels that use those cores, and such machines differ in speed by up to a factor of two.
All 200,010 tasks were accepted in each run, and every audit was clean. Phases and machines are of seed 7401.

| In seconds | 0.7.0 | f31157e7 |
| --- | --: | --: |
| **It took** | **147, 140, 151** | **73.2, 73.9, 73.8** |
| **The limit:** all runs' time over 132 slots | 66 | 66 |
| Times the limit | 2.23, 2.12, 2.29 | **1.11, 1.12, 1.12** |
| MB of payload | 1,481, 1,417, 1,548 | 1,191, 1,198, 1,206 |
| **Half the machines, nine in ten, and the last had** | | |
| the inputs of their last task made | 44, 45, 45 | 44, 45, 48 |
| ended their runs | 68, 100, 147 | 71, 73, 73 |
| their results home and accepted | 68, 101, 147 | 71, 73, 73 |
| The long tail | 46 | 0.1 |
| **One task, typical and at the slowest 1%** | | |
| From its data to its result | 0.6, 102 | 0.6, 55 |
| Waiting to start | 0.05, 102 | 0.05, 55 |
| Running | 0.04, 0.10 | 0.04, 0.10 |
| On its way home | 0.30, 0.57 | 0.28, 0.58 |
| Waiting there for votes | 0.05, 0.36 | 0.06, 0.36 |
| **Slots, until nine machines in ten had ended their runs** | | |
| Computing | 62% | 89% |
| Idle, with others' work in reach | 32% | 4% |
| Idle, with a task of its own waiting | 5% | 7% |
| Idle, with its tasks given to others | 1% | 0 |
| **The median rover and the home in that time** | | |
| Processor busy | 25%, 28% | 32%, 31% |
| Disk busy | 3%, 13% | 4%, 13% |
| **Why the last were last** | More work | None was: the last seven ended within a second |

An earlier trial, with [cheap moves](../decisions/open-ways.md#what-lost), took 1.17 times the limit on seed 7301. Its run of 0.7.0 was lost, since my script began that audit while the machines still served the run before.

## The targets

Simulated figures are of f31157e7, on seeds from 8101 and 8201 that nothing was tuned on, one run each. Every audit was clean.

| | Goal | 0.7.0 | Now | Page |
| --- | --- | --- | --- | --- |
| Short tasks after a cut, times the limit | 1.2 | 8.1, on other seeds | 1.16, 1.17 | [Open ways](../decisions/open-ways.md) |
| With no cut | 1.2 | 2.3, likewise | 1.16, 1.20 | |
| Ordinary tasks | 1.4 | 2.0 to 2.4, likewise | 1.37, 1.33, 1.34 | |
| The busiest rover killed: short; ordinary | 2 | | 1.19, 1.19; 1.39, 1.40, 1.41 | [Stragglers](../decisions/stragglers.md) |
| Unequal computers: short; ordinary | 2 | | 1.52, 1.48; 1.72, 1.41, 1.62 | |
| 63 machines | 1.3 | 2.2 | 1.12 | Above |
| Urgent maps beside the bulk, of 1,393 on six seeds | 98% | 93.8%, and 89.4% at worst | **96.7%,** and 93.1% at worst | [The slowest maps](../decisions/the-slowest-urgent-maps.md) |
| Cost at ten times the size | 12 | Up to 426, at 5a9f84ea | **Six cases miss** | [Plans](../decisions/costs-of-plans-that-grew.md), [stores](../decisions/stores-that-keep-pace.md) |
| Tiny tasks, times the rate of 0.7.0 | 1.5 | | 1.47, 1.59 and 1.55, in three sittings | [A task's slot](../decisions/a-tiny-tasks-slot.md), [times](timed-against-0.7.0.md) |
| Each regime's tasks on time, points | -0.2 | | -0.11 at worst | Below |

These are sols of `corvid gen --scripts` of 0.7.0, played by both builds, on seeds 8101 and 8102. `storm` and `nights-off` have the sizes of the measurements. No run refused more raw data than before.
Processor time changed by -6% to +39%, and rose in 25 of the 30. The two builds ran under different loads, so that is no measurement, but a rise is likely.

| Regime | On time in 0.7.0 | Change, in points | Payload |
| --- | --- | --- | --- |
| `drives` | 199,075; 164,450 | +0.01; +0.06 | +0.3%; +0.6% |
| `dense` | 197,048; 164,976 | +0.20; +0.01 | +0.6%; +0.6% |
| `overload` | 180,700; 159,700 | -0.08; +0.01 | +0.3%; -0.2% |
| `tactical` | 142,299; 107,560 | -0.10; -0.11 | -0.1%; +0.5% |
| `thin` | 195,608; 165,620 | +0.01; -0.01 | +0.2%; +0.0% |
| `reference` | 196,552; 173,788 | +0.00; +0.00 | +0.2%; +0.5% |
| `lander-lost` | 192,394; 159,291 | +0.00; +0.01 | +0.3%; +0.7% |
| `home-lost` | 197,970; 171,461 | +0.00; +0.00 | -0.1%; -0.1% |
| `home-down` | 197,970; 173,504 | +0.00; +0.01 | -0.2%; +0.3% |
| `cut-off-teams` | 197,714; 178,616 | -0.01; +0.02 | +0.2%; +0.7% |
| `rich-chains` | 196,552; 172,628 | +0.00; +0.07 | +1.0%; -0.0% |
| `orbiter-only` | 195,840; 168,004 | -0.00; +0.01 | +0.6%; +0.6% |
| `earth` | 196,569; 171,641 | +0.00; +0.00 | +0.0%; -0.1% |
| `storm` | 19,488; 20,481 | +0.48; -0.02 | -0.7%; +0.6% |
| `nights-off` | 20,460; 23,913 | +0.14; -0.04 | +0.1%; +0.1% |

## What is missed, and what stands in the way

- **Urgent maps.** Of the 46 that are late, 21 wait for votes with three of the team in reach, 6 with two, 9 for links and 10 for scheduling. Three further changes had reached 98.6% without the bulk, where what remains has 97.8%.
  A tester showed that each made other work late or stalled it, so they were undone, and are kept as patches.
- **Costs at ten times the size.** Revisions cost 24 times as much, and seals under a gather 12.2. Puts repeated in random order cost 19 to 36 times, a plan over stowed inputs 30, seals of stowed names 17, and a rover's puts 14. All were timed on a busy host.
- **Python scripts of 15 ms are 1.5 to 2 ms slower than in 0.7.0,** on Linux 6.18. That came with the gain for tiny programs, and [its mechanism is unknown](timed-against-0.7.0.md#why-it-is-not-fixed).
- **Two earlier builds lost over 0.2 points on one seed each:** 0.33 in `overload` (7002, against 5a9f84ea), and 0.3 in a `drives` of 15 rovers (7023). Neither was traced, or played again at the end. One of four runs of 36 sols lost 0.35 to the limit on room.
- **A line of rovers** takes 2.4 times its limit, since each hop waits for a status. **A kill in a fleet's first three hours** takes over 6.7 times, since no link has a past yet.
- The `responses` benchmark was not run. Changes to the runner were timed in groups, and not one by one.

## Bugs beside the work on speed

Three testers that are models tried the changes for up to 35 minutes each, and found eleven bugs. None lost data or accepted a task twice. Seven were caused by a change: four were fixed by undoing it, two by a fix, and one only in part.
Of the four older ones, three are fixed, and [one in part](../bugs/lone-home-waits-after-one-contact.md). CI found three more that changes had caused. **No tester has tried the commits after e6a3540b.**
Of 360 new swarm seeds, [two fail](seeds-of-0.8.0.md#later-seeds), and one of those passes on 5a9f84ea.

Fixed: pins that ended with a retirement, a mate's results in a rover's two days, third copies behind a relay, a repair behind a full rover, a withdrawn task's copy, sound rovers that were blamed, and a name forgotten with the last lander.
The early refusal of raw data and [the sole host with a stuck bit](../bugs/sole-host-with-a-stuck-bit.md) each had a real attempt that lost, and stay open. [The known issues](../../docs/known-issues.md) have all that is open.

**The limit on room has a cost.** In the storm drill with 12 rovers, [a map stays on one disk](../bugs/turned-away-input-is-not-offered-again.md) in three seeds of seven. With 60 rovers the fewest copies fell from six to two on seed 71, which that page puts down to chance.

| Check or promise | Change |
| --- | --- |
| An absent holder keeps its work as long as the deadline allows | Not if it has vanished from steady links. No claim comes before a lease ends, but such a holder's leases are shorter |
| Pins on a retired node | Stricter: they hold released data, and the audit no longer excuses its deletion |
| A task with a result on its way | It can read `failed` one `silence` later |
| A new fleet with a team of five | 0.7.0 should refuse its signed file. That was not tried |
| `power_cuts.py`, and the test of a slow rover | A second reader found them weaker, and [mended them](checks-changed-for-0.8.0.md#a-second-reading-of-the-changes-since-5a9f84ea). On a home that was filled, the first still cannot tell deleted from never delivered |
| `some_seed_has_a_node_found_faulty` | [It has three other seeds](seeds-of-0.8.0.md#the-seeds-that-gave-a-verdict), with no second reader |
| Two scripts of corrected repeats | They wait for the correction's own plan. One, begun-correction-misses-redo, had no second reader |

Several new tests were not seen to fail without their change. These are those of power cuts while stowing, the start's filter, gap searches, two reference models of plans, the last output of a queue, and two guards each for checks and for claims.
