# Timed against 0.6.0

These are release builds of ca5e3d19, of be076b66 (0.6.0) and of 635fc45 (`first-e2e`). Each comparison had a machine that ran nothing else, a virtual one with 32 AMD EPYC cores.
Old and new took turns, old first, three times each with no warm-up. Every run is here, in order, parted by semicolons. *Host wait* is how long a run's cores waited for the host's, added up.

## The main job, simulated

This is `corvid gen s --sols 1 --seed 8461`, then `corvid sim s/scenario.toml` under `/usr/bin/time`. The seed was not used before. The sol has 200,010 tasks, of which 20,305 have no path in time.
be076b66 and ca5e3d19 wrote the same files, and both simulate on several threads. 635fc45 has one thread and no `gen`, so in that comparison both read ca5e3d19's files less the keys `basin` and `team`, [as before](old-against-new.md).

| | be076b66 | ca5e3d19 | 635fc45 | ca5e3d19, in turn with 635fc45 |
| --- | --- | --- | --- | --- |
| Wall time, s | 31.2; 30.1; 30.3 | 34.8; 36.1; 34.2 | 106.9; 89.7; 95.9 | 38.8; 34.6; 58.2 |
| CPU, s | 88.4; 84.1; 86.3 | 93.7; 96.8; 91.7 | 106.8; 89.7; 95.9 | 105.1; 93.0; 145.8 |
| Peak memory, MiB | 1,049; 1,025; 1,048 | 1,124; 1,133; 1,125 | 747; 747; 747 | 1,145; 1,135; 1,130 |
| Host wait, s | 0.03; 0.03; 0.03 | 0.04; 0.04; 0.02 | 0.01; 0.00; 0.09 | 0.07; 0.02; **34.91** |

A build gave the same counts in each run, with those keys or without, and every audit was clean.

| | 635fc45 | be076b66 | ca5e3d19 |
| --- | --: | --: | --: |
| On time | 177,020 | 179,281 | 179,327 |
| Of what the contacts allow | 98.5% | 99.8% | 99.8% |
| Accepted by the end | 191,615 | 189,953 | 189,940 |
| Deliveries on time, of 12,000 | 10,928 | 10,803 | 10,799 |
| Median wait, s | 17,919 | 16,537 | 17,127 |
| Repeated slot time | 1.98% | 0.69% | 1.35% |
| Payload, GB | 2,206 | 1,891 | 2,317 |
| Metadata, MB | 490 | 206 | 223 |

**Against 0.6.0 the job costs more, for 46 more tasks on time.** By the medians the simulator takes 15% more wall time, 9% more CPU and 7% more memory, all outside the old build's range.
The fleet sends 23% more payload and repeats twice as much work. That is one seed, and the cause was not traced. [Third copies](../decisions/third-copies.md) alone added 10 to 26% of payload on other seeds.

Against `first-e2e` it has 2,307 more tasks on time and ends 2.5 times as soon, by its threads: it takes no less CPU, and 52% more memory. It has fewer tasks accepted by the end, and fewer deliveries on time.
The host disturbed the last run.

## `orbiter-only` on 63 real processes

This is `corvid gen s --sols 1 --seed 8462 --regime orbiter-only`, with `duration` **cut to 42,000 s** of its 1.5 sols, so that six runs fitted the time at hand. The cut holds six of the relay's 18 passes and the loss of a rover.
Each build simulated it once, and played it with `corvid run --time-scale 200`, with its files on a disk. No task is due by then, so *on time* counts those accepted so far.

| | be076b66 | ca5e3d19 |
| --- | --- | --- |
| On time, simulated | 89,110 | 88,483 |
| On time, real | 88,146; 87,941; 87,715 | 87,690; 87,941; 87,794 |
| Short of the simulation, in points of the ceiling of 160,709 | 0.60; 0.73; 0.87 | 0.49; 0.34; 0.43 |
| Audit, with 529 of 1,058 windows of agreement checked and none excused | Clean; **one late agreement**; clean | Clean; clean; clean |
| Wall time, s | 215; 215; 215 | 215; 216; 216 |
| CPU of the command and its children, s | 669; 738; 704 | 682; 730; 712 |
| Largest rover, MB | 58; 58; 58 | 63; 63; 63 |
| Largest lander, MB | 115; 118; 114 | 129; 129; 128 |
| Payload, GB | 676; 668; 680 | 728; 722; 726 |
| Host wait, s | 5.6; 32.9; 4.9 | 3.3; 7.5; 4.9 |

**On this cut ca5e3d19 is within the goal of 2 points of its simulation, but so is 0.6.0.** The real counts do not differ, and the new gap is smaller because the new simulation has 627 fewer tasks.
The old build's late agreement was with the relay, in the run that the host disturbed most.

So these runs do not show that [the cheaper hub](../decisions/a-hubs-cost.md) cured the [61% against 95%](targets-of-0.5.0.md#on-real-processes). That was 0.5.0 on another seed, for the whole 1.5 sols, on a host shared with other runs. The later passes were not played here.

## Tiny tasks

This is `bench/run results`, whose source is the same in both commits.

| | be076b66 | ca5e3d19 |
| --- | --- | --- |
| Results a second | 4,917; 4,911; 4,113 | 4,576; 4,065; 3,998 |
| Peak memory, MB | 88; 88; 90 | 93; 92; 93 |
| A plan of 10 tasks: median, and worst, ms | 198, 200; 198, 200; 171, 201 | 197, 201; 197, 346; 197, 201 |
| CPU of the whole machine, s | 142; 144; 175 | 158; 189; 191 |
| Host wait, s | 0.86; 0.88; 1.59 | 0.26; 1.44; 0.49 |

**ca5e3d19 was slower in each pair, by 7, 17 and 3%,** and by 17% in the medians. Both builds slowed as the runs went on, and their ranges overlap, so the size of the loss is uncertain. The cause was not traced.
