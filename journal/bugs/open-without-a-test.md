# Open faults that have no test

Testers that are models saw these, as what the fixes leave over. [The known issues](../../docs/known-issues.md) list them.

- **Signals interrupt the calls that serve [a stand-in for `/tmp`](../decisions/a-stand-in-for-tmp.md#what-is-left).** A test would have to stop the warden from outside, since a task in the sandbox cannot.
- **[A rehearsal's audit](../decisions/rehearsing-real-programs.md#left-open)** misses some hangs. No fix was tried.
- **An endlessly disturbed task** ends after 30 starts, and `why` does not name the signal. No fix was tried.
- **The outlook says "will miss" while a bundle unpacks**, as after a first start. A node's word that it lacks a program does not say that this will pass. The tasks then run, and the message names that cause too. A test needs a way to hold up the unpacking.
- **[`data/work` can change after SIGKILL](folder-changes-after-stop.md)** of a busy node, until its warden has killed the task.
- **A stuck rover's first burst of wrong results** went unseen on real nodes until the next plan. A lone lander's stuck bit gives only a warning. [The checks' page](../decisions/checks.md#limits) has both.
- **A task can still [fail beside its unsaved result](known-task-fails-beside-sound-result.md)** if it was claimed, and then its version or its last host goes. That is by reading.
- **A lander's stowed backlog goes to archives by id,** and not by priority. That is by reading.
- **Swarm seeds 1000061196 and 1000061626** [fail, and were not traced](../runs/targets-of-0.7.0.md#5000-new-seeds).
- **Only read:** [rot in a checkpoint before a power cut](checkpoint-keeps-rot.md). No fix was tried.
- **What the fixes of 0.8.0 leave:** [a mapping on overlayfs](put-binds-open-file-on-fuse-share.md) and [a pattern that names a folder](slash-word-opens-all-files.md). Each fix's page has its smaller remainders too.
- **[Mounts that spoil the search for joins.](mounts-spoil-the-search-for-joins.md)**
- **At the limits:** a seal that skips every second task of ten million aborted a rover of 1 GB. Four gathers of 200,000 inputs had not started after four minutes, while their rover fetched drained inputs again, which may never end.
  Four unfinished sols of CSV rows fill the limit for plans. By reading, a full keeper that lacks over 5,000 plans of 0.7.0 could delete a released input of one, since those were never announced as holds.

These are costs and gaps in the checks:

- [A rover that stows](../decisions/what-stowing-costs.md#what-stands-in-the-way) pays 1.8 times the processor time of 0.6.0 for its puts, and takes 141 to 152 MB while it drains, against a goal of 128.
- [Timed against 0.6.0](../runs/timed-against-0.6.0.md), tiny tasks were slower in each of three pairs, by 17% at the median. A simulated sol takes 9% more processor time. Neither was traced.
- `overload` has 1.5 points fewer tasks on time than in 0.6.0's simulation, and `tactical` 0.5. Spot checks take slots that are not idle there, but that cause was not tried by itself.
- An inquiry into a node can cost a small fleet 20 to 45% of its slot time.
- No test shows that the random swarm catches a double vote. A written case does.
- The swarm plays the core, and so exercises nothing that only the daemon or the store does: kept inputs, the hash of a program after each run, spare stores, and the opening of a device's files.
- Swarm seeds 2040000003, 2040000049, 2040000065 and 2040000066 pass, in 52, 130, 197 and 16 CPU seconds of a release build. The first has 1,387 crashes, and a quarter of its time goes into starts. Its trace shows no loop. The others were not traced.
- In swarm seeds 2040000003 and 2040000035 most nodes spoil runs at once, and a steady kind is then said to vary. No check can tell those apart, so the audit does not judge that word once two faults are a quarter of like nodes, or a node without a like has had one.
- `status PLAN` takes a CPU second for each million sealed names. With a revised plan of 200,000 tasks, `status` takes [0.7 s](../decisions/status-of-a-revised-plan.md) of CPU, where 0.6.0 took 0.45 s.
- With 183 links that are always up, a simulated sol of 20,000 tasks did not end in 260 CPU seconds of a test build. About half is [the exchange of state](../decisions/bystanders.md#the-floor-and-what-is-left).
- Putting again, in random order, names that a rover has drained [decodes a page of the book for each](../decisions/stores-that-keep-pace.md#what-stands-in-the-way).
- The tests of rehearsals with real programs use links too slow for promise 5 to be audited, and assert no deadline. Only the rehearsals with stand-ins do.

[Swarm seed 3002730079](seeds-that-still-fail.md) passes by now, which may be only a shift. Its failure was not traced, and has no test.

Three measurements stood here, which are missed targets rather than bugs: [the slowest seeds](the-slowest-seeds.md), and the runs of
[`orbiter-only` at 200 times the speed](../runs/targets-of-0.5.0.md#on-real-processes) and of [`nights-off`](../runs/targets-of-0.5.0.md#the-main-job).
