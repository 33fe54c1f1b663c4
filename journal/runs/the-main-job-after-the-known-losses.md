# The main job after the fixes of the known losses

These are of a release build of 61297382, on 32 cores. Each is one run of `corvid gen --sols 1 --seed 9201`, a seed that nothing was tuned on. Every audit was clean.

| Tasks on time, of 200,010 | `reference` | `tactical` |
| --- | --: | --: |
| Simulated stand-ins at be076b66 | 188,680 | 115,965 |
| Simulated stand-ins | 188,680 | 115,965 |
| Simulated, `--scripts` | 188,664 | 115,804 |
| Simulated, `--scripts --unsure all` | 164,399 | 72,965 |
| Stand-ins on 63 real processes, at 200 times the speed | 188,393 | Not run |

The row of `--scripts` follows from the simulator's rule that a sure node runs a script once. That real nodes do is shown by
[the starts for each result](../decisions/the-kernel-reports-signals.md), and not by this table. No sol of real scripts has been run.
Nodes that cannot see signals still get only 87% and 63% as many tasks on time.
