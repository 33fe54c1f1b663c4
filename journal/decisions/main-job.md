# The main job, and the shape that it forced

## The problem

A planner submits a sol's 200,000 tasks, and the main number is the share that is accepted and
readable at that node by the deadline. The reference scenario has 63 nodes, two such plans, 240,000
raw frames, 8,278 contacts and one destroyed rover.

Measured on prototypes before the build: the contacts allow 382,227 of its 400,020 tasks (seed 1),
running everything where its data is gives 344,202 even with free links, and a fluid model with
foresight reaches the ceiling. So the whole gap is compute sharing, and none of it is inherent.

Two budgets decided the design before any code:

- A rejoin must fit a 90-second contact at 250 kbit/s, so replicated state cannot have a record a
  task.
- A simulation in a minute leaves 2.4 µs for each task on each node, so replicated state cannot
  even be touched once a task on every node.

## What was chosen

**One ledger of run-length lattice cells**, in shards that are compared by digest. Run tokens,
results, votes and copy tokens are all cells, and every change is a merge, whether it was made here,
heard or read from disk. The node only reacts to changes. That gave recovery, rollback and "any
carrier can bring it" without code of their own.

The option that lost was a log for each start with a version vector. It is simpler, and a fresh id
for each start cures its rollback problem, but a log cannot forget that a token changed hands five
times before it was accepted. On prototypes it needed 0.154 MB against 0.085 MB for five million
changes in lots, and it cannot send shared tokens first.

**No hashes in the ledger.** A vote names a run ([votes-name-runs](votes-name-runs.md)). Hashes
travel only with packs, and all result packs go home anyway.

**Plans are matched, not expanded** ([templates](templates.md)). When a dataset arrives, the node
asks the plan who reads it and bumps a counter. The first sketch looked inputs up by name when a
lease ended; by arithmetic that alone was 200 s of simulation.

**A step's writes are durable before its messages leave**, with no confirmation event. The core
never waits for the disk, and a driver that cannot write drops the node and starts it from disk.

## The first complete version

The tag `first-e2e` is commit 635fc45. On the reference scenario, seed 1:

| | on time | of the ceiling | duplicates | metadata | cost |
| --- | --: | --: | --: | --: | --- |
| simulated | 379,800 | 99.4% | 1.96% | 1.68 GB | 319 CPU-s |
| 63 real processes | 379,237 | 99.2% | 2.45% | 1.73 GB | 53 MB a rover, 310 MB a lander |

The real run was on a host at load 40 to 120. It exited 1, because 68 of 4,107 agreement windows
were late; no other promise was broken. Current figures are in [the measurements](../../docs/measurements.md).

### The same on 63 processes

One sol's plan of seed 83 of the reference survey (200,010 tasks, ceiling 195,722), on 63 processes with
`corvid run --time-scale 270`, which takes 500 s. The seed was not used for tuning. The two commits ran
in turn on a 32-core AMD EPYC virtual machine that ran nothing else, but shared its host. Runs are in order.

| | `first-e2e` (635fc45) | b7b4b17 |
| --- | --- | --- |
| on time | 194,973; 195,128; 195,085 | 195,117; 195,092; 195,082 |
| deliveries on time, of 12,000 | 11,712; 11,940; 11,943 | 11,950; 11,950; 11,949 |
| duplicates | 2.73%; 0.97%; 0.94% | 0.46%; 0.43%; 0.43% |
| processor time of the whole machine, s | 2,824; 2,888; 2,733 | 2,039; 2,019; 2,329 |
| largest rover, MB | 47; 46; 46 | 36; 36; 36 |
| largest lander, MB | 180; 184; 167 | 87; 89; 91 |
| payload, GB | 2,105; 2,126; 2,121 | 2,303; 2,306; 2,306 |
| metadata, MB | 541; 516; 514 | 379; 382; 380 |
| audit | **3 violations of agreement**; clean; clean | clean; clean; clean |
| late windows excused by a stall, of about 1,650 | 118; 0; 0 | 0; 0; 1 |
| processors' wait for the host, s | 1,196; 37; 25 | 29; 16; 12 |

Both commits have 99.7% of the ceiling on time, so the later one gains nothing there. By the medians it
takes 28% less processor time and 26% less metadata, and duplicates under half as much work. Its rovers
take 22% less memory, and its landers half. It moves 9% more payload.

Processor time is the host's count for the virtual machine, so it includes the emulator, the tasks and
the audit. The guest's own count for the command and its children is lower, and shows a smaller gain:
1,966, 1,666 and 1,576 s against 1,285, 1,280 and 1,492 s.

The run that failed its audit waited over thirty times as long for the host as any other. At this time
scale the 60 s allowed for agreement pass in 222 ms, so that run says little about its commit.

## Wrong guesses

- **That seed 1 said much.** A draw from `corvid gen` gave 91.8% with the same code. Two teams were
  cut off before the second plan was submitted, and came back about an hour before its deadline. The
  ceiling takes compute as free, so it counts those 22,000 tasks, though no node that had their
  frames had heard of them. A further 9,000 were real faults of the policy ([sharing](sharing.md)).
- **That the simulation would take under a minute.** The estimate counted ledger merges and forgot
  that several hundred thousand pack transfers each re-encode a manifest and index its items
  ([simulator-speed](simulator-speed.md)).
- **That a token bucket would pace chatter.** It refills while a rover is out of contact, which is
  over half the time, so every contact began with a burst of one-item packs. Busy nodes no longer
  burst. With a tighter encoding that landed at the same time, metadata fell from 4.2 to 2.3 kB a task.

## What the shortfall is made of

Every late task of six reference draws and sixteen smaller ones was traced to its team's contacts. Nearly
all fall in three kinds, which the ceiling counts as possible because it takes slots, link volume and votes
to be free:

- A team is cut off before a plan is submitted, and first hears of it some hours before its deadline or its
  last contact, with about 100 slot hours to run.
- A team comes back with 2 GB of results, and its contacts before the deadline carry under half of that.
- Results reach home in the last half hour, and no other witness is met in time.

Running a task before its plan is known would cure the first, but no run may go without a token.

Ten earlier draws (seeds 11 to 15 and 21 to 25, with 0.1.0) all met the aim of a quarter of the best
baseline's shortfall, at 0.04 to 0.18. Three of the next ten did not, so ten draws say little about the worst.

## Packs that mix results

A node had one open pack for each destination, so results went in as they were made: a 50 kB hazard map
between 200 kB meshes, and work with a later deadline among both. A contact that carries half of a backlog
could then choose only among packs that were all alike. Results are now packed by deadline and size, in
powers of four. Simulated, one run each:

| case | short, mixed | short, graded | metadata a task, kB |
| --- | --: | --: | --- |
| seed 41 | 7,882 | 7,516 | 1.87, then 1.85 |
| seed 45 | 17,759 | 17,346 | |
| `--seed 5 --link-rate 0.4` | 5,785 | 5,599 | 2.06, then 2.07 |

That is 2 to 5% of the shortfall. Thirteen other shapes of 20 rovers were short by the same as before. Grading makes more
and smaller packs, so it starts only when home has been silent for two hours.

Votes are a tenth of the shortfall on these seeds, and nearly all of it is results that came home in the
last half hour. Letting the home decide alone would cure that, but a home that lost its disk could then accept twice.

## Left out on purpose

A cut-off `deliver` node does not run a task without its token. With leases of an eighth of the span
it can claim the token long before the deadline, so the exception would buy nothing, and every run
of the default policy has a token.
