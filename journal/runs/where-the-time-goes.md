# Where the time goes

## The questions that one machine leaves

The sol on 63 processes of one 32-core machine is within 0.2% of its simulation, but with a thousandth of the data, since the whole has to fit one disk.
Its nodes also share their processors, disk and network, so nothing tells how one node's machine spends its time.

1. Does the sol hold with as much data as separate disks can take, and how busy is each machine's processor, disk and network?
2. With the links always up and tasks a thousand times shorter, what limits 63 separate machines? On one machine the answer is its own cores.

The smallest set that answers both is one machine for each node, and one for the audit.

## Method

The nodes were a release build of 2f29365a, before any work on speed. Each rover had a virtual machine with one AMD EPYC core, and each lander one with four. Every machine had its own disk.
Their network was made of tunnels that use the machines' own cores, and such machines differ in speed by up to a factor of two. Each case was run once, with stand-in programs, by
[`host --play` and `audit`](../../crates/harness/README.md#a-whole-scenario-across-machines). Every audit was clean.

- **The sol** is `corvid gen --sols 1 --seed 9301`: 200,010 tasks, the reference cuts and a destroyed rover, at 100 times the speed. It had **a fortieth of the data, not all of it**.
  A lander would store 400 GB, and a machine had 24 GB free. The fullest ended with 10 GB.
- **Short** is the same plan in real time, with every runtime and size a thousandth, so that a task takes 20 to 60 ms. The frames appear over 44 s, and all is due in ten minutes.
  A team's rovers are always linked to each other and to one lander, at 40 Mbit/s. Nothing fails.
- **Tiny** is that with runtimes of 1 ms. The machines were started 9.9 s late, so all frames were due at once. Its times count from then.

Times and slots are the report's [`timing`](../../crates/audit/README.md#where-the-time-went). Processors, disks and links are from each machine's `/proc/stat`, `/proc/diskstats` and `/proc/net/dev`, read every 1 or 5 s.
They include the emulator, the tunnels, and the evidence that the audit copies.

## The table

| | The sol, in mission hours | Short, in seconds | Tiny, in seconds |
| --- | --: | --: | --: |
| **It took,** until the last result | **30.7** | **134** | **30.9** |
| **The limit** | **28.0** | **65** | **4.5** |
| How that was counted | The last task's data has no way home sooner. The slots alone need 17.9 | All runs' time over 132 slots | The same, for runs as long as measured |
| Times the limit | 1.10 | 2.1 | 6.9 |
| Half the tasks were in; their limit by the contacts | 12.6; 8.2 | 31; 18 | 13.1; 0 |
| On time; the roofline | 191,015; 192,802 | All | All |
| **Half the machines, nine in ten, and the last had** | | | |
| the inputs of their last task made | 21.0, 27.6, 27.8 | 44, 44, 45 | 9.4, 12.6, 23.2 |
| ended their runs | 24.9, 29.1, 30.7 | 75, 87, 134 | 11.9, 16.6, 30.6 |
| their results home | 25.6, 29.9, 30.7 | 75, 87, 134 | 12.4, 16.7, 30.9 |
| those accepted | 26.0, 29.9, 30.7 | 75, 87, 134 | 16.5, 17.2, 30.9 |
| The long tail | 0.8 | 48 | 13.7 |
| **One task, typical and at the slowest 1%** | | | |
| From its data to its result | 6.4, 25.9 | 1, 74 | 13, 24 |
| Waiting to start | 3.1, 23.3 | 0.06, 74 | 6.3, 23.5 |
| Running | 0.011, 0.028 | 0.04, 0.10 | 0.002, 0.013 |
| On its way home | 0.6, 16.9 | 0.31, 0.68 | 0.6, 6.4 |
| Waiting there for votes | 0.002, 0.9 | 0.07, 0.38 | 3.5, 6.0 |
| **Slots, until nine machines in ten had ended their runs** | | | |
| Computing | 62% | 73% | 26% |
| Idle: the plan could not have reached the node | 14% | 0 | 0 |
| Idle: all waiting work was out of reach | 12% | 0 | 0 |
| Idle, with a task of its own waiting | 5% | 6% | 44% |
| Idle, with its tasks given to others | 4% | 0 | 1% |
| Idle, with others' work in reach | 3% | 21% | 30% |
| Destroyed | 1% | 0 | 0 |
| **The machines in that time: the median rover, and the home** | | | |
| Processor busy, of which in the kernel | 11%, 8%; 12%, 9% | 34%, 19%; 33%, 20% | 71%, 44%; 61%, 36% |
| Disk busy | 2%; 6% | 4%; 17% | 5%; 26% |
| Sending, of its radio's rate | 4%; 5% | 4%; 10% | 24%; 45% |
| Flushes a real second | 61; 115 | 124; 298 | 143; 319 |
| Written to disk, MB | 1,444; 14,348 | 288; 1,558 | 77; 680 |
| **Why the last were last** | Waiting for a link | More work | A slower machine, and more work |

- **The sol.** The last was rover-47, which ended its runs after 12.9 hours and met nobody from 7.9 to 28.0. Its results then took 2.7 hours longer than the first way home, which is a contact of 97 s. Five more of the last tenth
  still ran tasks after 29.7 hours, and one was not traced. The simulator gives 191,141 on time, so the separate machines cost 0.07%.
- **Short.** The last were rover-59 and rover-60, which have the third and second most work, and are in one team. That team's work fills its own ten slots for 126 s, so it gave almost none away, while other slots were idle from 75 s on.
  I infer that the market saw no need, since nothing was in danger of being late. It sells slot time by the chance of being on time, and not by when a plan ends.
- **Tiny.** The last was rover-22, whose core was never idle and lost 29% of its time to other guests. It had less than the mean of the tasks. The next three are of the busy team, and the two of them that I looked at were never idle either.

## What follows

1. **The sol waits for links, and its machines are idle.** A processor is busy a ninth of the time at a hundred times the speed. Faster code gains nothing on the main number, which is at 99.1% of the roofline.
   The largest avoidable wait is the 14% of slot time in which a rover has data and has not heard of the plan. Only [a plan that is known ahead](../../docs/planning.md#submit-ahead) ends that.
2. **Short tasks have a tail.** Idle slots take no work that is on time where it is. A planner who gives a lax deadline waits twice as long as need be.
3. **Tiny tasks keep the processors busy,** three fifths of it in the kernel. A rover spends about 4 ms of its core for each task, with its share of the puts, the emulator and the tunnel. That is where less work for each run pays.
4. **Small items wear the disk.** In the short case a rover made 9 MB and wrote 288, since it flushes 124 times a second.

The simulator did not end the short case within 109 CPU seconds. That was not traced.

## After the changes for urgent work and the year

These are simulated, with release builds, one run each. Every audit was clean. The three cases above were not run on separate machines again, so the cheaper runs are not in the table.

At 42fb62de the sol of seed 9301 has 191,147 on time. Half its tasks are in after 12.6 hours, nine in ten after 24.8 and the last after 31.7, all as before. Its slots compute 62% of the time, have not heard of the plan 14%, and have work only out of reach 13%.

| On time, of 200,010, for seed 9302 | be076b66 | 42fb62de | CPU seconds of each |
| --- | --: | --: | --- |
| `reference` | 188,630 | 188,636 | 96; 97 |
| `tactical` | 127,313 | 127,250 | 135; 132 |
| `earth` | 181,653 | 181,450 | 150; 148 |

## Late agreements on a shared host

**Two runs of 42fb62de on 63 processes of one machine failed their audits.** Both were `reference` of seed 9302 at 200 times the speed, where the minute of promise 5 lasts 0.3 s. No other promise was broken.
The machine was a virtual one that shares its processors with other guests. My first guess was that the test suite, which had just ended, had left it busy. That was wrong: the second run had the machine to itself.

| | On time | Late windows, and violations among them | The emulator was held up, real seconds |
| --- | --: | --- | --: |
| Simulated | 188,636 | None | |
| The first run | 187,642 | 55 of 2,275; 47 | 49 |
| The second | 187,663 | 33 of 2,280; 24 | 29 |

In the late windows a thread had waited 40 to 90 mission seconds for a processor. To tell the host from the code, the first 0.35 sol were played in turn with be076b66, three times each, on a machine of 32 cores with steady processors.
In the second run above, over 20 windows had been late by then.

| | be076b66 | 5731810b |
| --- | --- | --- |
| Late windows, of 560 | 0, 0, 0 | 0, 0, 0 |
| On time by then | 68,400, 68,366, 68,313 | 68,310, 68,386, 68,373 |
| CPU seconds | 945, 976, 995 | 967, 962, 976 |
| The emulator was held up, real seconds | 0, 0, 0.04 | 0, 0, 0 |

**So the cause is the host, and the new code costs no more.** be076b66 was not played on the shared host. The audit's excuse for stalls was left as it is, and a rehearsal at 200 times the speed needs steady processors.
Both versions used six of the 32 cores, and over half of that in the kernel.
