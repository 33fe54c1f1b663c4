# A thousand nodes on fifty machines

## The problem

The only clean run of 1,000 nodes at full load [kept its files in memory](thousand-processes.md), where an fsync is free. The one run
across machines was a history check with a light load. `corvid host` could replay a scenario's contacts, but the puts, the plans, the faults
and the audit all lived in the one process of `corvid run`.

## What was built

The players of `corvid run` now act on the nodes that are on their machine, and write their notes to a file instead of keeping them.
The audit reads only files. A run on one machine is then the case with one folder and one clock.
[The harness's page](../../crates/harness/README.md#a-whole-scenario-across-machines) has the commands and limits. Of each choice below,
only the option in bold was built.

| Getting the evidence to the audit | Verdict |
| --- | --- |
| Copy the folders by hand afterwards | A destroyed machine has none left, and nobody has measured the clocks |
| Each machine audits its own nodes, and sends a summary | Promises 1 to 3 are about several disks at one moment |
| Each machine pushes to the auditor | The machines would depend on it, and need a queue for when it is away |
| **The auditor pulls files that only grow** | A file's length is all the state that there is. Either side can be restarted |

| Putting events in order | Verdict |
| --- | --- |
| Trust the wall clocks | In the rehearsal they were up to 11 ms apart, and one gained 29 ppm, which is 77 ms over a whole run. A rover says "saved" about a millisecond after the lander has logged the pack |
| Excuse whatever another order within the error would explain | It would widen every check, just where races live |
| Carry logical clocks on the links | It changes the wire for the audit's sake, and takes the protocol's word for what it knew |
| **Measure each clock from the auditor, as NTP does** | The error is under half a round trip, and news between two machines takes about as long. No check of order has any allowance |

A machine's drift is also passed to the lease check as a drift of its nodes. Without that, 29 ppm over a lease of twelve hours is more than
a second, and a node that claims its own lease on time would seem early.

| Checking agreement between two machines | Verdict |
| --- | --- |
| Each writes its node's tokens down, and the audit compares them | Neither would know when the other's answer was in, so the 60 s would need a margin. It also stores 50,000 snapshots |
| **One machine reads the other's tokens** | The check and its timing are those of one machine, and only a disagreement is stored |

A machine that is destroyed without warning takes its last quarter of a second of evidence with it, and the audit would have to guess
in the nodes' favour. So the scenario destroys the node, the auditor gets the rest of its log, and then the machine can go. To the
other nodes the two are the same, since a link gives no notice. Power cuts are not in the scenario, and strike running nodes.

## The rehearsal

It had 126 nodes on eight machines of two cores, for the first six mission hours, with two power cuts, a slow disk and a destroyed home.
It showed two faults.

- **One of 1,470 windows was late, and its session had never begun.** An emulator dials its neighbour's as soon as a contact opens by
  its own clock. The neighbour refused a call until the contact had opened there too, and a call has two lanes. If the contact opens between them, the call
  hangs until it times out. That cause is inferred from the code, since the window opened with its contact and nothing else was slow. A call now waits up to a
  second for the contact.
- **[A lander of the wrong basin took over](../decisions/taking-over.md#an-heir-in-the-wrong-basin).** That was the protocol's fault, and `sim` shows it too. No
  earlier scenario had lost a home in a fleet of several basins.

The harness's probe of the disk made up to 100 syncs a second, which would have taken much of a capped disk from its lander. It now waits two
mission seconds between syncs, within 10 to 100 real ms. That can only shorten a measured stall, so it excuses no more than before.

## The full run

It was made once, with `9c8c1f1` and the change of `7677e45`. The scenario is the wide survey of seed 1: 952 rovers, 48 landers and 3,173,470 tasks,
at `time_scale` 50, for 44 minutes. It destroys a rover in each basin. Fifty virtual machines of two AMD EPYC cores played it, and an auditor had eight.
Each had its own ext4 disk, on which a sync took about 3 ms. Their network was made of tunnels that use the machines' own cores, and such
machines differ in speed by up to a factor of two. Forty-six had a lander and up to 20 rovers, two had only rovers, and two had only a lander.

| Real time | Fault |
| --- | --- |
| From 8:08 to the end | The disk of `lander-11` was capped at 300 operations a second. Ten syncs then took 13 ms each, and its machine waited for the disk 22% of the time |
| 8:53, which is 0.3 sol | `lander-22`, a home, was destroyed by the scenario. Its machine was destroyed 22 s later |
| From 9:33 to 12:23 | Five machines lost power for 20 s each, two of them together, and with it their unsynced writes under the nodes' folders. Each had 20 rovers and a lander. Two of the landers were homes, and one was in the basin of `lander-22`. The evidence lay on another disk, which kept it |

| | Target | Real | The same in `sim`, at `c46ddad`, with no power cuts |
| --- | --- | --- | --- |
| Audit | Clean | Clean | Clean |
| Late agreements, excused or not | | 0 of 12,453 checked, which is every sixth | |
| On time, of the ceiling at the new home | 98% | 3,017,415, or 98.6% | 3,019,008, or 98.6% |
| The lost home's plan, of 200,010 | | 196,516 at `lander-23`, which took over after 2.1 h | 196,586 |
| Raw items refused | | 0 | 0 |
| Largest rover | 64 MB | **68 MB**, with a mean of 53 | |
| Largest lander | 128 MB | **140 MB**, with a mean of 110 | |
| Duplicates | | 0.97% | 0.95% |

The clocks were up to 56 ms apart, drifted by -8 to 41 ppm, and were known to 1.6 ms in the median and 3.2 ms at worst. The evidence was 8.9 GB. The report came
three minutes after the end.

### Memory misses its target

Seven rovers reached 64 MB. Five of them did so after a power cut, of 100 that had one, and two without, of 852. Three landers reached 128 MB: the heir with 140, and two
homes with 130 and 129. On one machine the previous release had 49 and 107 MB, with means of 42 for a rover.

About 25 MB of each figure is the program's own pages, which all nodes of a machine share, and which this kernel maps almost whole. Side by side on one small scenario, that part was 19 MB in the
previous release and 25 to 27 MB in this build. The build was incremental, which makes a larger program than a release has. That explains some 7 MB of
the rise. The rest was not traced, and nothing was changed for it. The next things to look at are what a restarted rover holds that a running one does not,
and the heir's rise from 84 to 121 MB in the hours in which it gathers the plan.

### Processors, and the bottleneck

From outside, only the median over a cluster of 63 or 64 machines could be had, of which 13 to 15 did other work. It was 48% at 2:35, 58% at 13:00 and 41% at 21:35.
None of the fifty was among the five busiest. These figures are from `vmstat` inside, in samples of 30 s, for the 43 machines with rovers that kept their power:

| Of two cores | Least | Median | Most |
| --- | --: | --: | --: |
| Mean over the run | 19% | 30% | 42% |
| Busiest sample | 38% | 58% | 84% |

About two thirds of that is the kernel's, and it was not profiled. A typical machine flushed its disk 220 times a second, and wrote 17 GB to end with 1.1 GB.
No machine ran out of anything. One lost 22% of its time to its host's other guests, and still had no late window.

So the machines cost the result almost nothing: it is within 0.06% of the simulation's. The bottleneck is the contacts, with 99,056 tasks that had no path. Of the
43,875 short of the ceiling, the largest cause is 19,299 whose rovers had not heard of the plan.

## Thirty sols with a lander lost

These are simulated, from `corvid gen --sols 30 --archives 2 --release-after 10` with a lander destroyed at sol 12.3, and nobody retires it. Seed 41 loses `lander-2`. Seed 42
loses `lander-1`, the home, and its later plans and releases go to `lander-2`.

| Seed | Build | Audit | On time, of the ceiling | Raw items refused, of 3.54 million |
| --- | --- | --- | --: | --: |
| 41 | `70231b3` | Clean | 94.3% | **134,159** |
| 42 | `70231b3` | Clean | 53.5% | **214,763** |
| 41 | That of the full run | Clean | 94.2% | **136,766** |
| 42 | That of the full run | Clean | 53.4% | **214,704** |

**Both miss the aim, which is that raw data is refused only where a flow bound shows that it could not have been kept.** The four teams whose main lander is gone each make 41 GB
a sol, and their remaining links to other nodes carry about 29 to 40. Refusals begin five to seven sols after the loss, and over nine in ten are in those teams. The bound is a maximum flow over the true
contacts in steps of a 24th of a sol, in which any lander is a sink and results need no room:

| Least items refused | Seed 41 | Seed 42 |
| --- | --: | --: |
| With one copy of the backlog, which is the bound | 0 | 0 |
| With two copies, as half the rovers' disks | 44,470 | 115,941 |
| With two copies, and 15% of each link spent on other things | 143,986 | 229,728 |

Only the first row is a bound, and the 15% is a guess. But the others suggest the cause. A team saves its data by copying it within itself, and promises 1 and 2 then forbid deleting either copy
until a third node has it. To refuse nothing, a team that is short of links for good would have to stop making second copies, and leave its data unsaved for sols. That was not built.

The share on time of seed 42 is that low because of how a destroyed home's plans are counted. Those of sols 0 to 10 had finished, and count as late as a whole at the new home, or at none. The report
puts them down to full links, which misleads. The plans from sol 12 on have 2,968,222 of their 3,600,180 tasks on time, against 3,145,664 for seed 41.
