# The targets of 0.7.0

[The measurements](../../docs/measurements.md) of ca5e3d19 stand against these goals. All but the first and the costs are simulated.

| Goal | 0.6.0 | ca5e3d19 | Verdict |
| --- | --- | --- | --- |
| Real scripts on 63 processes: 98% of the ceiling, all equal to runs by hand, a clean audit | - | 99.4%, all equal, [4 late agreements](../decisions/rehearsing-real-programs.md) | Missed, by the audit |
| Scripts on time against stand-ins: 99% in `reference`, 97% in `tactical` | 85%, 58% | 100%, 100% | Met where runs are sure. Elsewhere `reference` has 87% |
| A run writes under 1 MB, and watching it costs 0.5 ms a second | 154 MB, 9 ms | 0.04 MB, and 4.3 ms beside other runs. [An earlier run](costs-at-real-size.md) had 1.4 | The first is met, and the second missed |
| 23 of 24 urgent maps | 6 of 24 | 89% of those that have frames and a path, in `drives` | Missed in that regime |
| Under 50 wrong results unflagged with one bad rover | 888 | 0 in twelve sols | Met in `reference`. [Small fleets with unlike processors](../bugs/spot-check-seeds-that-fail.md) miss it |
| No raw data lost with two landers | 18% | 0 of 48,000 frames | Met. [Some fleets get no third copy](../bugs/seeds-that-still-fail.md) |
| The worst 30 of 669 sols have 88% of the ceiling | 76.5% | 82.4% on the same seed, 71 | Missed. [Another seed](flying-the-year.md) had 86.6% |
| No regime, nor 1,000 nodes, is worse by over 0.2 points | | `overload` -1.5, `tactical` -0.5, `rich-chains` -0.3 | Missed, against a simulation of 0.6.0 that counts one run for each task |

## 5,000 new seeds

26 failed, and no sound node was blamed in the 1,300 that have bad nodes. They were run after the last change of the program, so no failure is fixed.
24 are traced, or matched to a traced one, in [three](../bugs/seeds-that-still-fail.md) [other](../bugs/seeds-that-stall.md) [pages](../bugs/spot-check-seeds-that-fail.md). Two of those pages have a patch that is not applied.

**Two were not traced,** and have no test. Seed 1000061196 leaves a pack with one copy after two losses, as four traced seeds do. In 1000061626 a task ran ten times and waits for a retry, as in 2335060032.

**A wrong guess.** Short trials had shown 3 failures in 745 seeds with a verdict, so few were expected. But each had been allowed only 6 to 30 CPU seconds, which left the long ones out.
Five of the 26 are of the rule for "this kind varies", whose excuse had just been cut down to the stated limit.
