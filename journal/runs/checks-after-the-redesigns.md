# Checks after the redesigns of deletion, names, failure, runs and witnesses

All testers were models that had not written the code. Each had about 30 minutes.

| Check | Commit | Result |
| --- | --- | --- |
| `corvid gen --sols 1 --seed 9102` on 63 real processes | 27495a7 | Clean audit. 199,235 of 200,010 tasks on time, which is 100.0% of what the contacts allow. No raw data refused, and 4.8% of slot time repeated |
| The same regime, seed 9101, simulated, one run each | 0.4.0; 27495a7 | 190,626 and 190,683 on time; 215.0 and 216.7 MB of metadata; 62 and 68 CPU seconds |
| `check-history`, seeds 7111 and 7112 | 8992a35; 27495a7 | No violation in 71,181 and 61,063 calls. Neither put catching up to the test. An earlier run of 7112 was ended at 560 s with no verdict; the whole run takes 618 s |
| Eight other recorded runs under faults | 8992a35 to 7655ac6 | Clean |
| 1,300 new wide swarm seeds | 7655ac6 and later | Six failed: [three faults of the system](../decisions/swarm-sees-deletions.md#seeds-that-still-fail), which are open, and three of the swarm, two of which are mended |

The testers found about thirty faults, and most came from the new rules. The worst were a flipped bit in the book's index that made a seal short, a cancel that overtook a pin
on a full lander, three ways for a program to run as another version, and a payload deadline that jammed a shared thin link. The second is mended in part, and the others whole.
The deadline had been reasoned about and not measured.

Not run: 20,000 seeds, and the second full run of thirty sols for [the runway](../decisions/a-teams-runway.md#the-full-run).
