# The figures of the ladder

These are the last measurements of the policy of fixed rules, with four fixed witnesses, before
[prices](../decisions/prices.md), [hauling](../decisions/hauling.md) and [terms](../decisions/acceptance-by-terms.md) replaced them. They are against the ceiling, on
easy sols, which is why they hid how much a hard sol lost.

## The reference survey

It has 60 rovers, 3 landers, two plans of 200,010 tasks, cuts of 2 to 30 hours and one destroyed
rover. These ten draws came from a separate generator of the same shape as `corvid gen`, so the
same seeds give other counts there. All figures in this section are **simulated**, one run each, and
at commit 6ddf5b5. Every audit was clean, and none of the seeds was used for tuning.

| seed | ceiling | on time | of the ceiling | short | `local` short | `central` short | against the better | with no forecast |
| --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 71 | 393,278 | 379,845 | **96.6%** | 13,433 | 69,514 | 44,899 | **0.30** | 96.6% |
| 72 | 391,837 | 391,754 | 100.0% | 83 | 51,068 | 7,526 | 0.01 | 99.9% |
| 73 | 388,539 | 388,367 | 100.0% | 172 | 51,286 | 13,760 | 0.01 | 99.9% |
| 74 | 381,578 | 374,684 | 98.2% | 6,894 | 83,652 | 64,679 | 0.11 | 98.2% |
| 75 | 376,928 | 368,639 | **97.8%** | 8,289 | 73,283 | 40,035 | 0.21 | 97.7% |
| 76 | 378,034 | 377,656 | 99.9% | 378 | 49,437 | 32,109 | 0.01 | 99.8% |
| 77 | 363,886 | 362,882 | 99.7% | 1,004 | 53,972 | 26,973 | 0.04 | 99.5% |
| 78 | 351,155 | 343,994 | **97.96%** | 7,161 | 78,912 | 69,969 | 0.10 | 98.1% |
| 79 | 395,509 | 384,866 | **97.3%** | 10,643 | 71,503 | 58,189 | 0.18 | 97.3% |
| 80 | 393,141 | 375,400 | **95.5%** | 17,741 | 66,321 | 26,728 | **0.66** | 95.5% |
| aim | | | 98% | | | | 0.25 | 95% |

Bold figures miss their aim. `flood` takes over ten minutes to simulate, and is not in the table. With
0.1.0 on seed 11 it was 31,180 short where `central` was 20,942, with 39% duplicates.

The ceiling takes slots, link volume and votes to be free. On seed 80, two teams first hear of a plan 1.0 and
1.7 hours before its deadline, each with 97 slot hours of its work and ten slots. They account for over 15,000 of
the shortfall. Seeds 71 and 79 also have teams that hear of a plan late.
[The journal](../decisions/main-job.md#what-the-shortfall-is-made-of) traces other such cases to their contacts.

| seed | accepted, of its ceiling | duplicates | raw saved | raw released | deliveries on time | p99 wait, over the least possible | over `local`'s | metadata a task, kB | worst rejoin, kB |
| --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 71 | 99.9% | 0.61% | 100.0% | 100.0% | 92.4% | **1.35** | **0.87** | 2.0 | 50 |
| 72 | 100.0% | 0.34% | 100.0% | 100.0% | 98.2% | **1.65** | **0.62** | 1.8 | 40 |
| 73 | 100.0% | 0.45% | 99.3% | 99.3% | 96.7% | 1.18 | 0.61 | 2.0 | 45 |
| 74 | 99.8% | **2.37%** | 100.0% | 99.9% | 92.4% | **1.31** | **0.71** | 1.9 | 53 |
| 75 | 99.4% | 0.76% | 99.8% | 99.5% | 95.8% | 1.06 | 0.59 | 1.7 | 44 |
| 76 | 99.9% | 1.05% | 100.0% | 99.8% | 98.1% | **1.44** | **0.57** | 1.7 | 46 |
| 77 | 99.7% | 1.36% | 99.8% | 99.7% | 93.5% | **1.76** | **0.88** | 1.9 | 50 |
| 78 | 99.7% | **2.16%** | 99.9% | 99.0% | 94.1% | 1.18 | 0.67 | 1.8 | 48 |
| 79 | 99.9% | 1.33% | 100.0% | 99.9% | 93.5% | **1.95** | **0.75** | 2.1 | 53 |
| 80 | 100.0% | 0.63% | 100.0% | 100.0% | 92.4% | **1.77** | **0.87** | 2.0 | 43 |
| aim | 99% | 2% | 99% | 90% | 90% | 1.2, or | 0.5 | 4 | 937 |

No raw data was refused. The policy schedules for deadlines and not for waits, so work with slack can
wait long. The aim for a rejoin is 30 s at 250 kbit/s.

## Other shapes

Simulated, with `corvid gen OUT --seed 5` and one option. Only `--link-rate` was looked at in tuning. No raw
data was refused, and every audit was clean.

| option | on time, of the ceiling | accepted, of its ceiling | duplicates | raw released | deliveries on time |
| --- | --: | --: | --: | --: | --: |
| none | 99.9% | 99.9% | 0.25% | 99.7% | 98.4% |
| `--skew 1.6` | 99.9% | 99.9% | 0.45% | 99.7% | 98.4% |
| `--link-rate 0.4` | 98.5% | 99.6% | 0.55% | 91.2% | 96.3% |
| `--forecast wrong` | 99.5% | 99.9% | 0.87% | 99.7% | 97.9% |
| `--near wrong` | 99.8% | 99.9% | 0.53% | 99.7% | 97.7% |
| `--team-plans` | 97.6% | 99.8% | 0.98% | 99.5% | 95.3% |
| `--shared-size "1 GB"` | 99.8% | 99.9% | 0.33% | 99.7% | 95.3% |
| `--unequal` | 99.9% | 99.9% | 0.32% | 99.7% | 97.5% |
| `--mixed-deadlines` | 99.5% | 99.8% | 1.79% | 99.7% | 98.3% |

With `--overload`, work of priority 1 brings the load to twice what the slots can do. The top priority
then has 23,108 tasks on time, against 23,136 without it.

The draw matters more than the option. With `--seed 2`, two teams are cut off before the second plan is
submitted and come back about an hour before its deadline. The ceiling counts their 22,000 tasks, and
about 94% of it is reached.

## On real processes

The first two seeds above, as 63 processes behind the link emulator at `time_scale` 200, which takes 19
minutes. Each is one run on 8 AMD EPYC cores. The first shared a busy host, and had its files on tmpfs. The second had a
virtual machine and its disk to itself.

| | seed 71, at 86ee30f | seed 72, at 116ca2b |
| --- | --: | --: |
| on time | 377,500 (96.0%) | 391,745 (100.0%) |
| the same, simulated | 379,845 (96.6%) | 391,754 (100.0%) |
| duplicates | 0.70% | 0.31% |
| raw data refused | 0 | 0 |
| raw data released | 100.0% | 100.0% |
| largest rover | 47 MB | 45 MB |
| largest lander | 114 MB | 114 MB |
| audit | clean, with nothing excused | clean, with nothing excused |

At this time scale a minute lasts 0.3 s. If the nodes must wait for a processor, agreements come late and
the run exits 1.

### Against the first complete version

One sol's plan of seed 97 of the reference survey with 30 rovers (99,990 tasks, ceiling 97,526), on 33 processes with
`corvid run --time-scale 270`, which takes 500 s. The seed was not used for tuning. The two commits ran in turn on six
cores of a busy 32-core AMD EPYC virtual machine, with their files on tmpfs. Runs are in order, and all six audits were
clean, with no late agreement.

| | `first-e2e` (635fc45) | 6ddf5b5 |
| --- | --- | --- |
| on time | 96,134; 96,123; 95,982 | 95,970; 95,940; 95,941 |
| deliveries on time, of 6,000 | 5,489; 5,487; 5,480 | 5,443; 5,452; 5,458 |
| duplicates | 2.65%; 2.65%; 2.70% | 0.45%; 0.40%; 0.40% |
| processor time, s | 707; 719; 775 | 622; 660; 731 |
| largest rover, MB | 42; 41; 42 | 34; 36; 36 |
| largest lander, MB | 99; 101; 101 | 74; 73; 73 |
| payload, GB | 1,064; 1,063; 1,069 | 1,201; 1,197; 1,196 |
| metadata, MB | 194; 193; 194 | 178; 177; 177 |

By the medians the later commit has 182 **fewer** tasks on time, which is 98.4% of the ceiling against 98.6%, and it moves 12% more
payload. More of its results are home in time but not yet accepted, and why has not been traced.
It duplicates a sixth as much work, and takes 8% less processor time and 9% less metadata. Its rovers take 14% less memory,
and its landers 27% less. Processor time is that of the command and its children, so it includes the emulator, the tasks and the audit.
[An earlier comparison](../decisions/main-job.md#the-same-on-63-processes) on another seed found no difference in tasks on time.

## The dead rover

At commit b0fce49.

`drills dead-rover --seeds 101,102,103,201,202,203` (60 rovers; each row is 30,000 tasks in six basins):

| rover | deadline | fewest held | on time | worst seed | ran twice in one group | ran more than twice | wasted slot hours |
| --- | --- | --- | --- | --- | --- | --- | --- |
| dead | 6 h | 5000 | 95.9% | 87.7% | 816 | 21 | 1.2 |
| dead | 12 h | 5000 | 95.9% | 82.5% | 4564 | 244 | 6.9 |
| dead | 25 h | 5000 | 100.0% | 100.0% | 156 | 31 | 0.3 |
| dead | 37 h | 5000 | 100.0% | 100.0% | 373 | 38 | 0.7 |
| cut off 8 h | 6 h | 5000 | 95.3% | 89.1% | 1066 | 444 | 17.6 |
| cut off 8 h | 12 h | 5000 | 98.0% | 88.0% | 1838 | 292 | 10.1 |
| cut off 8 h | 25 h | 5000 | 100.0% | 100.0% | 679 | 12 | 1.3 |
| cut off 8 h | 37 h | 5000 | 100.0% | 100.0% | 1507 | 122 | 2.6 |
| cut off 30 h | 6 h | 5000 | 88.6% | 72.0% | 1441 | 1441 | 43.8 |
| cut off 30 h | 12 h | 5000 | 99.0% | 95.1% | 1528 | 1528 | 44.1 |
| cut off 30 h | 25 h | 5000 | 97.0% | 84.1% | 1803 | 1803 | 44.2 |
| cut off 30 h | 37 h | 5000 | 100.0% | 100.0% | 44 | 40 | 14.8 |

- *Held* is read from the rover's own ledger as it goes silent. The audit checks that no claim comes
  early, and that no lease is shorter than the time to run its lot, or to the deadline if sooner.
- The two *groups* are the silent rover and all other nodes. The others also meet only now and then,
  so two of them can claim one token before either hears of the other.
- *Wasted* hours are second and later runs, for one basin. The 5,000 tasks take 41.7 slot hours.

| aim | result |
| --- | --- |
| 99% on time if the rover is dead | Met at deadlines of 1 and 1.5 sol. **Missed** at 6 h and 12 h. |
| No task runs twice in one group if it is cut off | **Missed** with the groups as above: 4.1% of the tasks did. |
| 99% run at most twice if it is cut off | **Missed**: 97.6% over all rows. Met at 1.5 sol, and at 12 h and 1 sol with the short cut. |

A small basin is far less steady. With `--rovers 12` and the same six seeds, a dead rover's tasks on time are 81.6%, 87.2%,
86.9% and 99.6% at the four deadlines. The worst is seed 102 at 1 sol, with 21.2%. There nearly every rover is out of the
landers' reach for the last hours before the claims are due, and most late tasks wait for a claim.

### Against one lease length

A case is one of four deadlines (6 h, 12 h, 1 sol, 1.5 sol) with a death or a cut of 2, 4, 8, 16 or
30 h. Figures are means over 72 cases. "Whole fleet" adds the other rovers' 1,900 tasks.

`drills leases --rovers 20 --plot journal/waste-and-lateness.svg`:

| claims | lease | late | wasted slot hours | late, whole fleet | wasted slot hours, whole fleet |
| --- | --- | --- | --- | --- | --- |
| last-moment | default | 7.16% | 11.4 | 548 | 25.5 |
| on-expiry | 1 h | 5.97% | 23.6 | 503 | 52.6 |
| on-expiry | 2 h | 6.68% | 21.5 | 533 | 48.0 |
| on-expiry | 4 h | 14.06% | 18.4 | 901 | 43.1 |
| on-expiry | 8 h | 20.66% | 14.5 | 1237 | 35.7 |
| everyone | 1 h | 5.76% | 38.3 | 495 | 96.5 |

The aim is at most half the waste of the best fixed length that has as many tasks on time. Of those
tried, that is 2 h. The default wastes 53% as much on the silent rover's tasks and 53% as much in the
whole fleet, which **misses**. It also leaves more tasks late than leases of 1 or 2 h do.

On 15 real processes, all 5,000 of a dead rover's tasks were on time at a deadline of one sol, and a storm refused none of 984 items.
`corvid gen --eviction-storm --seed 2` refused none of 238,013 frames in the simulator, and saved 86.0%.
