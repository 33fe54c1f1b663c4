# The targets of 0.5.0, met and missed

The aim was a scheduler that could fly a real mission: planners on Earth, and a Mars year. The features are built. **Most of the numerical targets are missed.**

Figures are simulated and of c2bec144, unless a row says otherwise. Shares of the roofline are of seeds 71 to 73, which were first run for [the measurements](../../docs/measurements.md).
*Earlier* marks a figure of an earlier commit that was not taken again. All testers were models.

## Losses and wrong answers

| Target | Outcome | |
| --- | --- | --- |
| No known loss or wrong answer | Narrow ones remain among [the known issues](../../docs/known-issues.md), and [a few have no test](../bugs/open-without-a-test.md) | Missed |
| 20,000 new swarm seeds pass | 8,086 were run on six builds: 19 failed, and 5 ran out of time. The last build had 1,460 of them, and 3 of the failures. [Those that remain and were traced](../bugs/seeds-that-still-fail.md) lose no unreleased data and accept no wrong result | Missed |
| [An independent record](an-independent-record.md) under faults, and an upgrade from 0.4.0 node by node | Clean | Met |
| The earlier bugs' scripts pass | 100 of 111 as written, with their controls, and 32 of 34 cases. The others pass once [adapted to changed rules](an-independent-record.md#earlier-bugs-scripts) | Met, so adapted |
| Under 0.3% of raw items refused in [two runs of thirty sols](../bugs/what-the-small-cases-hid.md) | 0.23% and 0.56%, from 2.7% and 4.4%. On time are 90.9% and 82.9% of the ceiling. Earlier | One of two |
| 1,000 nodes with a clean audit | Clean, with 98.4% of the ceiling on time | Met, in simulation |
| The main job on 63 real processes with a clean audit | Clean, with 97.8% of the roofline, as the only rehearsal on its host. [An earlier run beside three others](#on-real-processes) missed promise 5 | Met in one run of two |

A seed takes about 7 processor seconds in the mean, so 20,000 need 40 hours of one core. Their profile is flat, and a profile-guided build gained 15% in one trial.

## The main job

| Target | 0.4.0 | 0.5.0 | |
| --- | --- | --- | --- |
| `cut-off-teams` at 98% of the roofline | 86.5% | 96.8% | Missed |
| `rich-chains` at 98% | 89.0% | 97.1% | Missed |
| `orbiter-only` at 98% | 90.1% | 96.4% | Missed |
| Half of what `storm` loses | 89.3% | 89.1% | Missed |
| Half of what `nights-off` loses | 98.0% | **97.1%** | Missed, and worse |
| 2% of work repeated in `reference` | 2.8% | 1.8% | Met |
| The same in `storm` | 11.5% | 1.4% | Met |
| Payload of 3.5 times the raw data | 3.7 | 3.8. [The rule that reached 3.54](../decisions/payload-and-urgent-results.md) refused more raw data | Missed |
| Priority 9 within 5 minutes of its bound | 5 to 8 before the change | 1 to 2. Earlier | Met |
| Half the processor time of `reference` | | [The same as before](old-against-new.md) | Missed |
| Tiny tasks 2.2 times as fast, on real nodes | | [1.6 and 1.8 times](old-against-new.md) on a noisy host. An earlier build had 2.0 and 1.9 | Missed |

The first three rows had 99.4%, 99.9% and 98.5% on three other seeds that were not tuned on either, so three seeds say little. In seeds 71 and 73, `reference` itself has only 97.9% and 97.3%,
mostly because teams hear late of the plan. In seed 72 it has 100%, and `rich-chains` 96.1%: that gap is real, and was not traced.

`nights-off` is worse in all three seeds. Without the `awake` key, which 0.4.0 lacks, 149 of the 660 lost tasks come back. The rest was not traced. Repeated work there fell from 3.9% to 2.0%, so later claims are the first guess.

An ordinary sol has 98.4% in both releases. Against the first version that ran the main job, it has [0.05% fewer tasks on time](old-against-new.md), for 16% less payload and 60% less metadata. A real node takes about 10 MB more than in 0.4.0.

### On real processes

Four regimes were first run at once on 32 cores, beside two long simulations. That was a mistake: each needs eight idle cores, and at 200 times the speed promise 5 has 0.3 seconds.
All four missed it, in 14 to 175 contacts, and kept the other promises. `reference`, `cut-off-teams` and `rich-chains` came within 0.8 points of their simulations.

**`orbiter-only` had 61.2% on time, against 95.3% in simulation.** In its last late contacts the relay's one thread was busy for 51 to 60 of the 60 seconds, and waited for a core for under 3.
So it cannot serve all teams at once at that speed, even with a core of its own. A lower time scale was not tried, so this regime is not confirmed.

## Earth

| Target | Outcome | |
| --- | --- | --- |
| From plan to result in 1.15 times the earliest arrival: as published, one-way, and at 24 light-minutes | 1.00 in each, on the CCSDS Mars traces | Met |
| 90% of the flow bound in 30 days | 98.0% | Met |
| 72% of a contact of datagrams, on real nodes | 78% arrived, and 71% was readable as whole items | Met for bytes |
| 60% of a dialled contact with 5% loss, on real nodes | [62%](../decisions/lossy-dialled-links.md). Earlier | Met |
| `earth` at 98% of the roofline on Mars | 97.8%. Three other seeds had 99.2% | Missed narrowly |
| The same for urgent results on Earth | **87.7%**, and 73.6% in the worst seed. [Three others](urgent-results-for-earth.md) had 96.1%, and that bound is loose | Missed |
| A thousand seeds with hostile mail pass | 13 of 1,208 failed, on six builds. Most are stalls | Missed |

## A Mars year

[The flights](flying-the-year.md) have the months.

| Target | Outcome | |
| --- | --- | --- |
| 669 sols of 15 nodes with a clean audit | Clean, in seed 71 and earlier in seed 1 | Met |
| In under five minutes | About half an hour on two threads | Missed |
| The worst 30 sols at 95% of their bound | 76.5% of the ceiling, and 69.4% earlier in seed 1. The bound is lower than the ceiling | Missed |
| Refusals within 0.3% of the flow bound | 6.0% against 4.0%, earlier in seed 1. Seed 71 refused 3.1%, and its bound was not computed | Missed |
| Costs within 1.2 times the second month's | About 5 times for processor time and a rover's memory, and 3 for a contact. Earlier | Missed |
| The year with 63 nodes, and 60 sols at full size | Stopped after 120 sols, and not flown | Missed |
| A rover under 64 MB with 200,000 finished plans | 68 MB and a start of 0.7 s with 80,000, on a real node. Its first contacts raised the peak to about 160 MB. Earlier | Missed |
| A start within a second on a store of that age | An archive took 2 s. Earlier | Missed |
| Under 2 wakeups a second when idle | 1.4 to 1.7 alone, and 1.7 to 2.8 when linked, from 17 to 72. Earlier | Nearly |

## Plans that react

Outputs, editions, revisions, gates, bundles, authors and times of datasets are built, and were used on real nodes in the independent record.
A one-line change of [a bundle of 250 MB](../decisions/large-bundles.md) moved 13 to 37 kB, against a target of 100.

Two targets are missed. Plans that use none of this keep their ids, but [a lander takes 3 to 7 MB more](old-against-new.md), and they may take about 8% more time.
And the outlook is not always true: its range held for 51 of 69 plans, and its worst error was 41% of the tasks.

## The code and the manual

| Target | Outcome | |
| --- | --- | --- |
| CI in under 10 minutes on 32 cores | Under 9 when idle, from 22 | Met |
| `./test` on 2 cores | A tenth of the tests, 189, were run so and pass. The rest were not run | Partly shown |
| `ledger` below `io`, `wire` and `node`, and asserts at deletions, votes and claims | [Built](../decisions/layers-and-guards.md). A circle of 80 files is left inside `node` | Met |
| One word for one thing | 19 renames. Five names that traces print still clash | Partly |
| Fewer mechanisms than before | [The code grew by 37%](mechanisms-of-0.5.0.md), and the core by 47% | Missed |
| A README under 900 words, a sorted journal, and a release archive with notices for both processors | Done. On aarch64 only `gen` and `sim` were run | Met |
