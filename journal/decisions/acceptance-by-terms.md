# Acceptance by terms

The right to accept a result is held for a term, by starts, and moves when they restart or fall silent.
The rules are in `crates/ledger/src/ledger/{terms,findings,voting}.rs`. All figures are simulated unless
they say otherwise.

## The problem

A plan had four fixed witnesses, and needed three. With one lander destroyed and the fourth witness's
team cut off, 34.8% of the roofline was on time over six seeds, and the audit blamed votes for nearly all
the rest. A second loss stopped the plan for good. A rover without a forecast gave its plan to the
landers, so two cut-off teams reached 88.3%.

## The design, and what it was chosen over

The starting point gave each plan its own terms, each with one accepting home and deputies that note
every saved run. Three things were changed, by argument and not by measurement.

| Choice | Why | Price |
| --- | --- | --- |
| Plans with the same first witnesses share their terms | With terms for each plan, every change of member costs messages for each of 10,000 open plans, and each new plan must be founded by witnesses that may be dead by then. A shared term heals the standing panel itself, so its id never has to change | A base lists every plan of the panel. One change cost 62 bytes for each plan and node, with 300 open plans |
| No member leads. Each votes once in a term, and every home counts | A shared term cannot have one accepting home. It also means that acceptance never waits for a takeover | Votes can split. See the limits |
| A member can hold several seats | A home with `deputies + 1 - 2 * notes` seats needs exactly `notes` votes, so one note and two notes are one code | |

The four ways of settling a term then become one sum. The answers must hold a majority of the seats, and
must still meet every majority without the largest member that answered from a later start. A vote keeps
its stored form, since a term's id fits where the stamp was. Stored votes read as those of a term that is
over, and are suspects in the first base.

Members vote as soon as they hear a proposal, and whoever counts holds the votes against the base. So the
votes arrive with the answers, and a change of term stops acceptance for one round trip and not two.

## How many deputies and notes

Each cell is the mean wait in minutes from a result's arrival at home to its acceptance, over 24 seeds of
the reference contacts with 3,000 small tasks. In brackets are the seeds in which over 2% of the results
waited more than four hours. A result that is never accepted waits until the run ends.

| deputies, notes | no fault | home restarts | lander lost, team cut | home lost | lander lost, home restarts | lander lost, another down 10 h |
| --- | --- | --- | --- | --- | --- | --- |
| 2, 1 | 3.3 | 3.3 | 4.1 | 3.6 | 847 (24) | 838 (24) |
| 8, 1 | 0.8 | 183 (9) | 1.4 | 400 (17) | 849 (24) | 1.6 |
| 3, 2 | 6.6 | 6.5 | 669 (21) | 28 (3) | 18 (2) | 243 (24) |
| 4, 2 | 4.9 | 4.9 | 41 (1) | 8.8 | 75 (4) | 87 (5) |
| **5, 2** | 3.8 | 4.0 | 6.2 | 9.7 (1) | 53 (4) | 14 (1) |
| 8, 2 | 2.7 | 11 (1) | 4.0 | 47 (6) | 244 (12) | 6.0 |

- One note cannot resume when a deputy is destroyed and the home restarts. Those two may have accepted
  something, and nothing tells that from a rollback during a cut. More deputies only make it likelier.
- Each deputy that makes votes quicker is one more that must answer when the home is gone. A rover is cut
  off about a third of the time, so three rovers are about as many as a term can bear.
- Three deputies with two notes is the old panel that heals. It still fails `lander-lost`, because the
  cut comes before the lander is missed.

Cutting off another of the home's own teams in `lander-lost` gave 6.8, 6.9 and 9.4 (1) minutes with the
default, and cutting off two at once gave 13.5 (2).

Also tried, and not kept: landers with as many seats as all the rovers together, so that two landers
decide alone. I expected it to beat every other shape. With three or five rovers it was no quicker
(5.4 and 3.6 minutes), and with one lander lost and another restarted it never resumed, in 19 of 19 runs.

With four-hour deadlines (`tactical`, seeds 1 to 4, before the scheduler left a margin for votes), the
tasks late for votes were 0.93% with the old panel, 0.56% with 4 and 2, 0.44% with 5 and 2, 0.36% with
8 and 2, 0.35% with 2 and 1, and 0.09% with 8 and 1. So no shape that survives a restart reached 0.3% by itself.

### More rovers, tried again

The default still stalls when a lander is lost and the home restarts while one of its three rovers is cut off. That follows from
the shape: the home, the dead lander and any one rover could have accepted something, so every rover must answer. A shape that can spare a
rover must need two of them in their place. These were measured as above, with the home restarting ten minutes after the loss.
"Two teams cut" are those of two deputies, an hour after a lander is lost.

| Shape, seeds 1 to 24 | no fault | lander lost, home restarts | one team cut | two teams cut | home lost | another lander down 10 h |
| --- | --- | --- | --- | --- | --- | --- |
| **5 deputies, 2 notes** | 4.3 | 59 (4) | 8.1 | 42 (4) | 11 (1) | 17 (2) |
| 6, 3 | 32 (1) | 52 (1) | 55 (1) | 136 (6) | 33 (1) | 62 (2) |
| 7, 3 | 7.0 | 12 | 12 | 22 (4) | 12 | 21 (1) |
| 8, 3 | 6.1 | 41 (2) | 10 | 13 | 14 (1) | 17 |
| Two seats for each lander, and four rovers | 7.4 | 11 | 11 | 46 (3) | 7.7 | not run |
| The same with five rovers | 6.5 | 13 | 13 | 21 (2) | 11 | 34 (4) |

Seven and three looked best, and cost nothing in `tactical` (92.65% against 92.64%, four seeds), so I made it the default. That was
wrong. On seeds 25 to 48 each shape stalled twice after the restart, and seven and three was slower in the five other cases that were run.
It also took `cut-off-teams` from 97.5% to 95.9% over four seeds: in one of them 8,791 tasks were late for votes, against 278.
So the default stays, and stalls in 6 of 48 such runs until the rover is back. `deputies=7,notes=3` stalls in 2.
The shapes with two seats for each lander were a few lines that were not committed.

## Losing a lander, with the cut aimed at the deputies

This is `lander-lost` at full size, with the 30-hour cut moved to the team of a rover that sits in the term when the cut begins. A first run,
without the cut, showed which those were. Waits are the report's, in hours from when a task could have run until a home announced it, as
p50 / p99. "During" is every task whose wait overlaps the time until results flow again, so it is mostly the sol's backlog and the cut.

| Teams cut | Seed | On time, of the roofline | Late for votes | Acceptance resumes | Before | During | After |
| --- | --- | --: | --: | --: | --- | --- | --- |
| one | 1 | 99.4% | 0 | 26 min | 0.7 / 5.2 | 17.7 / 34.5 | 4.3 / 27.8 |
| one | 2 | 99.0% | 0 | 8 min | 0.7 / 5.5 | 12.7 / 30.4 | 1.0 / 14.0 |
| one | 3 | 99.8% | 0 | 4 min | 0.6 / 5.1 | 13.7 / 27.9 | 1.0 / 15.5 |
| one | 4 | 98.4% | 530 | 121 min | 0.9 / 5.6 | 14.3 / 33.3 | 3.1 / 26.0 |
| one | 5 | 98.4% | 0 | 12 min | 0.6 / 5.5 | 15.3 / 31.4 | 2.6 / 25.3 |
| one | 6 | 99.5% | 0 | 5 min | 0.8 / 5.5 | 14.9 / 30.2 | 2.3 / 23.9 |
| two | 1 | 99.2% | 0 | 26 min | 0.7 / 5.2 | 19.3 / 33.0 | 5.0 / 27.9 |
| two | 2 | 98.8% | 0 | 8 min | 0.7 / 5.5 | 12.6 / 30.8 | 1.1 / 12.6 |
| two | 3 | 99.6% | 0 | 4 min | 0.6 / 5.1 | 13.6 / 29.0 | 1.2 / 13.4 |
| two | 4 | 97.8% | 617 | 121 min | 0.9 / 5.6 | 15.2 / 33.5 | 3.7 / 26.2 |
| two | 5 | 98.1% | 0 | 12 min | 0.6 / 5.5 | 16.2 / 31.7 | 4.8 / 25.6 |

Together that is 99.1% with one team cut and 98.7% with two, at 36ca2e9. The design leans on no one team: two landers and any rover go on
accepting, and the lost lander is replaced within about three hours. It does lean on its three rovers together. In the small runs above, a cut of two
teams stalled 4 of 24 seeds. A cut of all three within those hours would stop acceptance until one is back.

The other two failures, as medians of seeds 1 to 4:

| Regime | Acceptance resumes | Results flow again | Before | During | After |
| --- | --- | --- | --- | --- | --- |
| `home-lost` | 7 to 64 min | 106 to 156 min | 0.7 / 5.6 | 12.5 / 29.6 | 1.9 / 21.8 |
| `home-down` | 7 to 64 min | 106 to 156 min | 0.7 / 5.4 | 10.3 / 29.4 | no task begins after it |

## What it gained

Percent of the roofline. The other rows include changes to scheduling and routing that were made meanwhile.

| | `lander-lost` | `cut-off-teams` | late for votes, `reference` | late for votes, `tactical` |
| --- | --- | --- | --- | --- |
| 3942560, seeds 1 to 6 | 34.8 | 88.3 | 0.12% | 0.82% |
| Terms, with 4 deputies | 78.1 | 97.7 | | 0.56% (4 seeds) |
| Rovers from different teams, and 5 deputies | 98.9 | 97.6 | 0.05% | 0.43% |
| With the new scheduler, seeds 1 to 5 | 99.0 | 97.4 | 0.08% | 0.12% |

The first version took the old panel's 1,923 bytes of metadata a task to 1,823 in `lander-lost`. In
`cut-off-teams`, 0.3% of the tasks are still late for votes, and most of the rest miss a contact or hear
of the plan late. On eight real processes, `submit` and `wait` for a one-task plan took a median of 35 ms,
against 37 ms before. With one lander killed for good and the home restarted, the next plan took 57 ms.

## The model check

`crates/core/tests/models/terms` calls the real rules for proposing, answering, opening, voting and
counting. Its check is stricter than the promise: once a run could be accepted, no later term may admit a
rival even if all its members voted for that. So most settings need votes for one run only. These counts
are from `CORVID_DEEP=1 cargo test --release -p corvid-core --test models terms -- --nocapture`, and each
search was exhaustive.

| Seats | New terms | Restarts | Losses | Other | States |
| --- | --- | --- | --- | --- | --- |
| 3 | 1 | 1 | 1 of any kind | a wrong retirement too | 109,228 |
| 4 | 1 | 2 | 1 of any kind | the same | 2,622,952 |
| 5 | 1 | 1 | 1 wipe | | 1,433,180 |
| 7, on 6 nodes | 1 | 0 | 1 wipe | the default | 1,023,176 |
| 3, on 4 nodes | 2 | 0 | 1 wipe | members change | 2,726,951 |
| 4 | 2 | 0 | 1 wipe | rival founders | 1,121,672 |
| 4 | 1 | 1 | 1 wipe | stored votes | 20,595 |
| 3 | 1 | 0 | 1 wipe | every vote; twins, a rival and `verify` | 285,975 |
| 3 | 1 | 0 | 0 | every vote; a run built on a loser, with a sound twin | 438,012 |
| 5 | 1 | 2 | 1 destroyed | the living can always open a term | 4,696,687 |

Longer chains, of up to 12 terms and 6 losses on 6 nodes, were only walked at random: 24,000 walks, in
which 42,460 terms opened. The test now walks on 8 nodes. Seventeen weakened
rules each fail in a named test. Four need too many steps for a search of seconds, so they are scripts
that must also be harmless under the real rules. Two of those, an answer from a start that was not asked
and an answer for a term that was not named, were not found in 6,000 random walks each, and were
built by hand. Walks are therefore weak evidence.

## What was broken

None of these touched the promise. All were in choosing who proposes and who sits.

| Fault | Found by | Fix |
| --- | --- | --- |
| The first term took whichever rovers had been heard of, and kept two of one team. Two seeds of six stayed at 45% and 36% | `lander-lost` | A lander replaces a rover that meets another member |
| Two named witnesses were joined by two others, and could then not accept alone | A test on real nodes | Fewer than four witnesses that are all present sit alone |
| A convener that had just restarted took every witness for present, and seated the dead again. After three losses no term could open | A scripted chain of losses | A newcomer must have been heard of since the open term was |
| Two nodes outbid each other for ever, since answers waited for the 20-second pace of pushes | The swarm, once it checked terms after each calm | Terms are pushed at once, and the wait before outbidding doubles |
| A term shrank to three when a member had been silent for the fleet's `silence`. Another was in fact destroyed, and a fleet of four then needed `retire` | The swarm | Only a retirement takes a term below four |
| Two proposals that crossed each spoiled the other, and both nodes proposed again at once, for ever | Whole nodes, seed 33 | A spoiled proposer waits too, but a quarter as long |
| One file became two plans at a node that had just started and had met only rovers | The history check | It keeps the standing panel if it has heard of most of its members lately |
| That was not enough: it happened again to a rover that restarted inside a cut | The history check, seed 4102 | A rover trusts its team on no evidence only if it has run since the mission began, and knows no term of the standing panel |
| Two homes handed each other the first seats 9,500 times. Their plans were of equal rank, and each had ranked them in the order of arrival | The swarm, seed 43001067 | The rank is a function of the headers alone |
| A rover chose a witness that had been dead for a day, and the next loss left the panel with no first term for good | The swarm, seed 42010649 | An overdue node is chosen last |
| A witness was retired before the standing panel's first term, so the landers let that panel lapse. A wiped lander then chose it, after another loss | The swarm, seed 51064259 | A retirement changes the standing panel only if too few are left to open it |
| A proposer had asked a distant member's old start, and waited two hours for a destroyed one | Four nodes in a chain | It proposes again once those that have answered would be enough. The last result came after 240 s, and not 7,801 s |

## Limits

- **Disputes stay open more often.** Every run that got a vote is a suspect in the next term, so two that
  differ block the task for good. Under the hostile schedules of `crates/core/tests/nodes`, with up to 30%
  wrong results and constant restarts, 80 of 693 tasks stayed unaccepted, against 4.3% before. Counting who
  voted for what would free some, but only where more members answer than a term needs to open. It would free fewer than
  it seems: the ledger says which runs are the same and not which differ, so votes for two runs may always have counted together. Only a task with too few
  votes in all could be cleared, and that was not built.
- **A base says that a task is closed, and not by which run.** If the only node that knew the run is lost
  after its answer has spread and before its tasks have, the task is never final elsewhere. Naming the runs
  would make a base grow with the mission. [K19](../bugs/k19-closed-but-never-final.md) shows this, and has the fix.
- **One file can still become two plans**, where a node takes its own neighbours. Keeping one id and handing
  the plan to the team later would need the landers' consent, and a team that is cut off from the start
  could never get that.
- **A plan that a rover gave to the standing panel** waits for finality while its team is cut off.
