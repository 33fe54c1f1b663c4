# Old against new

Three comparisons of release builds, each on its own idle virtual machine with 32 AMD EPYC cores. Old and new took turns, old first, three times each with no
warm-up. Every run is here, in order, parted by semicolons. The hosts had other tenants: *host wait* is how long a run's cores waited for the host's, added up.

The main job is **simulated**: `corvid gen DIR --regime reference --sols 1 --seed N`, with 200,010 tasks, then `corvid sim` on one thread. Seeds 7701 to 7703
ran side by side, and were not used for tuning. Their ceilings are 199,224, 191,296 and 198,884 tasks on time. A build gave the same counts in each run, and every audit was clean.

| Aim, against 0.4.0 | Medians | Each build's quietest run | Verdict |
| --- | --: | --: | --- |
| 2.2 times the rate of `bench/run results` | 1.56 | 1.63 | **Missed** |
| 2.2 times the rate of tiny tasks on four slots | 1.81 | 1.73 | **Missed** |
| Half the simulator's CPU | 1.00 | 0.96 | **Missed** |

## What the main job gave

| Seed | Build | On time | Accepted by the end | Payload, GB | Metadata, MB | Repeated slot time | Wait p50, p99, h |
| --- | --- | --: | --: | --: | --: | --: | --: |
| 7701 | 635fc45 (`first-e2e`) | 199,140 | 199,589 | 2,309 | 621 | 0.78% | 1.5, 26.3 |
| | 484379f (0.4.0) | 199,015 | 199,480 | 1,854 | 234 | 1.16% | 1.5, 24.3 |
| | 5420595 | 198,978 | 199,439 | 1,868 | 236 | not read | 1.5, 24.4 |
| | new | 198,929 | 199,387 | 1,877 | 239 | 0.55% | 1.5, 24.4 |
| 7702 | 635fc45 | 191,026 | 199,857 | 2,296 | 532 | 6.38% | 3.9, 29.6 |
| | 484379f | 191,223 | 200,010 | 1,949 | 213 | 8.28% | 4.0, 28.9 |
| | 5420595 | 191,222 | 200,009 | 1,979 | 211 | not read | 4.0, 31.1 |
| | new | 191,226 | 200,008 | 1,974 | 214 | 1.38% | 4.0, 31.1 |
| 7703 | 635fc45 | 198,799 | 199,902 | 2,231 | 549 | 0.96% | 3.2, 24.4 |
| | 484379f | 198,484 | 199,900 | 1,853 | 229 | 2.55% | 3.2, 23.8 |
| | 5420595 | 198,515 | 199,900 | 1,880 | 232 | not read | 3.2, 30.9 |
| | new | 198,509 | 199,900 | 1,885 | 235 | 0.04% | 3.2, 30.9 |

"New" is 2740a773, 39e000bc and c2bec144, which gave the same figures. **It has no more tasks on time in an ordinary sol:** 99.87% of the ceiling, against 99.88% for
0.4.0 and 99.93% for `first-e2e`. It sends 16% less payload and 60% less metadata than `first-e2e`. It repeats far less work than 0.4.0, but **its p99 wait is 2 and 7 hours
longer** on two seeds. We did not trace that.

## 484379f (0.4.0) against c2bec144

The host disturbed this comparison. The quietest runs are the old build's first and the new build's third. Each build made its own scenarios.

| | 484379f | c2bec144 |
| --- | --- | --- |
| Host wait, s | 1.05; 66.61; 6.19 | 179.73; 18.12; 0.46 |
| `bench/run results`, a second | 4,819; 3,172; 4,250 | 3,216; 6,614; 7,843 |
| Its peak memory, MB | 72; 72; 75 | 84; 83; 82 |
| Its plan of 10 tasks, ms | 198; 198; 198 | 195; 199; 198 |
| 20,000 tiny tasks on four one-slot nodes, a second | 2,308; 2,021; 2,152 | 2,533; 3,903; 3,982 |
| Their CPU a task, µs | 2,016; 2,293; 2,126 | 1,520; 1,263; 1,261 |
| Of which in the nodes | 464; 526; 442 | 630; 484; 485 |
| Their peak memory, MB | 40; 41; 41 | 49; 50; 49 |
| `bench/run items`: 1 kB, 500 a call, a second | 113,929; 91,756; 115,527 | 87,640; 99,922; 105,260 |
| Its peak memory, MB | 70; 68; 67 | 81; 80; 81 |
| 1 kB, one a call, a second | 19,587; 14,857; 16,648 | 11,373; 16,168; 17,951 |
| 4 MB, MB/s | 612; 460; 499 | 417; 508; 595 |
| The end of a trickle saved, ms | 171; 81; 95 | 80; 107; 132 |
| Slowest restart, ms | 132; 161; 146 | 117; 107; 102 |
| `bench/run rows`: CSV, ms | 672; 1,091; 1,068 | 1,152; 1,120; 699 |
| JSON, ms | 938; 1,335; 1,401 | 1,135; 1,306; 909 |
| TOML, ms | 808; 1,131; 1,134 | 1,191; 1,206; 785 |
| `bench/run api`: submit 200,000 tasks, ms | 17.5; 25.1; 26.9 | 29.1; 26.9; 19.7 |
| Submit 3 million, ms | 106; 159; 159 | 170; 119; 105 |
| Status of 200,000, ms | 2.6; 0.9; 1.1 | 3.8; 3.2; 3.6 |
| Status of 3 million, ms | 1.3; 1.3; 1.7 | 2.0; 1.5; 3.2 |
| The lander's peak memory, MB | 40; 40; 40 | 49; 47; 47 |
| Simulator's CPU, s: 7701 | 72.7; 77.8; 72.4 | 87.0; 67.2; 70.4 |
| 7702 | 71.3; 70.1; 63.0 | 88.4; 64.2; 65.0 |
| 7703 | 70.5; 68.4; 60.1 | 86.0; 83.9; 70.4 |
| Its peak memory, MB | 719 to 778 | 804 to 844 |

**Memory grew,** by about 10 MB on a real node and 11% in the simulator. Items are 3 to 8% slower in the quietest runs, which is within the old build's range. The status of
200,000 tasks was slower in every run, but in the last comparison below it varies from 0.9 to 3.4 ms for one build.

Tiny tasks gained less than the doubling [measured earlier](../decisions/tiny-tasks.md#on-an-idle-machine). The old build's quietest run matches that page, and the new build's
is 22% and 14% under its medians. That may be the host or a later loss: the two newer builds were not timed against each other. An idle node's cost was not measured.

## 635fc45 (`first-e2e`) against 2740a773

635fc45 has no `gen`, so both read the new build's files, less the keys `basin` and `team`. The new build also ran the files with those keys, which changed no count. So it ran
six simulations at once and the old build three, which may count against it.

| | 635fc45 | 2740a773 | 2740a773, with basins and teams |
| --- | --- | --- | --- |
| Host wait, s | 0.27; 0.02; 0.02 | 0.03; 0.32; 0.06 | the same runs |
| CPU, s: 7701 | 126.4; 100.7; 102.9 | 71.7; 85.5; 77.2 | 74.2; 83.7; 77.6 |
| 7702 | 114.1; 86.0; 87.7 | 68.6; 79.3; 78.0 | 67.4; 79.8; 76.0 |
| 7703 | 124.7; 98.2; 100.8 | 70.7; 83.5; 82.9 | 72.3; 84.2; 79.1 |
| Peak memory, MB | 831 to 864 | 808 to 853 | 817 to 854 |

The median run takes 18% less CPU.

## 5420595 (before plans that react) against 39e000bc

Did plans that use none of the new features keep their cost? Here both simulators were built by `cargo bench`, which turns on the `planted-bugs` feature.

| | 5420595 | 39e000bc |
| --- | --- | --- |
| Host wait, s | 0.07; 3.82; 0.09 | 0.64; 0.31; 0.29 |
| Rows: CSV, ms | 668; 1,121; 776 | 709; 764; 761 |
| JSON, ms | 848; 1,400; 930 | 966; 945; 1,010 |
| TOML, ms | 788; 1,071; 821 | 989; 918; 886 |
| Their peak memory, MB | 168; 168; 170 | 175; 174; 175 |
| Submit 200,000 tasks, ms | 18.4; 26.0; 18.6 | 24.6; 23.9; 26.3 |
| Submit 3 million, ms | 106; 160; 108 | 124; 139; 114 |
| Status of 200,000, ms | 0.9; 3.4; 2.5 | 0.9; 2.2; 0.9 |
| Status of 3 million, ms | 1.4; 1.7; 1.2 | 1.5; 2.1; 1.7 |
| The lander's peak memory, MB | 44; 44; 45 | 48; 47; 48 |
| Simulator's CPU, s: 7701 | 64.3; 72.2; 71.5 | 76.2; 72.6; 73.9 |
| 7702 | 61.0; 72.8; 65.6 | 75.1; 72.0; 68.0 |
| 7703 | 66.4; 77.1; 69.9 | 78.9; 78.6; 71.0 |
| Its peak memory, MB | 815 to 846 | 807 to 864 |

The lander takes 3 to 7 MB more. The medians of the simulator and of JSON and TOML rows are about 8% higher, and those of submits 15 and 32%. All lie within the old build's range, so three runs
neither show a cost in time nor rule one out. The commits between the two hold much besides plans that react.
