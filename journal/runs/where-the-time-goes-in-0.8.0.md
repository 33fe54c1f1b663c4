# Where the time goes in 0.8.0

## The questions

1. Does the whole sol of real scripts pass its audit on a machine where nothing else runs? [Its three earlier runs](../decisions/rehearsing-real-programs.md#the-first-try-at-full-size) had late agreements, and a busy host was only suspected.
   It needs 32 idle cores for half an hour, and the developers' machine is never idle that long. The smallest set that answers it is one borrowed machine of 32 cores. It is asked again after the changes, which touch the market, claims, votes and the runner.
2. Does [the short case](where-the-time-goes.md#method) end within 1.3 times its limit once the market shares queues? The simulator says so, but it charges nothing for a node's own work.
   On one machine the 63 nodes need more than its cores, so that would be the limit. The smallest set that answers it is one machine for each node, and one for the audit.

## The main job

This is `python3 -m bench.own_sol DIR --time-scale 88`, seed 1, with a release build of 5a9f84ea, before the work on speed. It ran once, alone on a virtual machine with 32 cores of AMD EPYC.
The nodes' folders were on its disk, and the survey's files in memory. At 7.4 hours the busiest rover is destroyed, and a lander goes down for 14 hours.

**The audit is clean.** Agreement was checked in 4,630 of 4,631 windows. None was late, none needed the excuse of a stall, and no run outlasted its runtime.
All 184,219 accepted results were fetched, and each equals a run by hand. So the late agreements of the three earlier runs did not recur on an idle machine. That does not prove their cause, as the code has changed too.

| | In mission hours |
| --- | --: |
| **On time,** of 200,010; the ceiling | **184,218; 185,323 (99.4%)** |
| **It took,** until the last result | **34.3** |
| **The limit** | **21.8** |
| How that was counted | The last task's data has no way home sooner, with slots for all. The slots alone need 17.8 |
| Times the limit | 1.57 |
| Half the tasks were in, and nine in ten; their limits by the contacts | 10.9, 22.2; 6.8, 12.8 |
| **Half the nodes, nine in ten, and the last had** | |
| the inputs of their last task made | 12.6, 21.5, 22.1 |
| ended their runs | 23.0, 32.6, 33.2 |
| their results home | 25.1, 32.7, 34.3 |
| those accepted | 25.2, 32.7, 34.3 |
| The long tail | 1.6 |
| **One task, typical and at the slowest 1%** | |
| From its data to its result | 3.1, 24.6 |
| Waiting to start | 1.1, 22.6 |
| Running | 0.011, 0.028 |
| On its way home | 0.6, 8.1 |
| Waiting there for votes | 0.003, 0.9 |
| **Slots, until nine nodes in ten had ended their runs** | |
| Computing | 53% |
| Idle: all waiting work was out of reach | 16% |
| Idle: no work was left | 12% |
| Idle: the plan could not have reached the node | 10% |
| Idle, with its tasks given to others | 4% |
| Idle, with others' work in reach | 2% |
| Idle, with a task of its own waiting | 1% |
| Down or destroyed | 2% |
| **The machine, for the first 29 hours** | |
| Processors busy, of which in the kernel; taken by the host | 19%, 9%; 1% |
| Disk busy; flushes a real second; GB written | 25%; 735; 30 |
| **Why the last were last** | Waiting for a link |

The last were rover-41 and rover-30. They ended their runs after 22.9 and 21.9 hours, and then had no way home for over 11 hours. The next five ran tasks until 32.7 to 33.2 hours, which were not traced.

**So the sol waits for links, and faster code gains it nothing.** Of the 1,105 tasks that the contacts allow and that were not on time, 62 are late by the audit's causes, and the rest, by subtraction, were not yet due when the run ended.
The work on speed goes to the cases where links are up and slots still idle, to urgent maps, and to costs that grow faster than the job.
