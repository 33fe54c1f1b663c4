# Where a tiny task's slot goes

## The problem

In 0.7.0 four slots ran about 2,600 tiny tasks a second, where `bench/floor.c` starts 6,200 on one. The aim was 1.5 times that.
The runner had since been changed for safety, and not timed. **The median reached 1.47, which just misses. Python scripts got slower.**
[A later timing](../runs/timed-against-0.7.0.md) gave 1.59, and 0.83 and 0.94 for Python in longer runs.

All times are of `bench/tiny_tasks.py` on 32 idle cores of AMD EPYC with Linux 6.18, in turn, with every result checked.

| Release builds, three runs each | 0.7.0 | 1f110ed2 | Of the medians |
| --- | --- | --- | --: |
| No input, a second | 2,609; 2,458; 2,719 | 3,834; 3,655; 4,104 | 1.47 |
| Its processor time, µs | 2,212; 2,398; 2,138 | 1,842; 1,932; 1,708 | 0.83 |
| The same as `nobody`, who runs each twice | 1,296; 1,176; 1,153 | 1,959; 1,880; 2,057 | 1.67 |
| Three inputs of 1 kB | 2,243; 2,089; 2,119 | 2,975; 3,266; 2,968 | 1.40 |
| A shell script in a bundle | 1,053; 1,022; 1,234 | 1,535; 1,327; 1,370 | 1.30 |
| A Python script in a bundle | 173; 198; 190 | 160; 169; 176 | **0.89** |
| A plan of 10, median ms | 85; 54; 46 | 35; 30; 31 | 0.57 |
| The worst of 20 such plans | 213; 127; 147 | 68; 99; 88 | |
| HyperQueue 0.27's Python package on four slots, once | | 332 | |

The first two rows have 20,000 tasks, `nobody` has 5,000, and the next three have `--share 0.4`. The later build has other work in it too,
such as a change in how queues are shared. HyperQueue's worker forks an interpreter, so that is not its best.

## Was the unreleased code slower?

Yes, by about an eighth, and the changes below won that back first. These builds lack link-time optimisation, and come from two sittings.

| Build | No input, a second | Processor time, µs | Inputs | Shell | Python | `nobody` | Plan of 10, ms |
| --- | --- | --- | --: | --: | --: | --: | --: |
| 0.7.0 | 2,600; 2,330; 2,614 | 2,324 to 2,641 | | 1,100 | | | 63 |
| 5a9f84ea | 2,309; 2,280; 2,151 | 2,582 to 2,840 | 1,998 | 937 | 182 | 1,095 | 79 |
| First step | 3,077; 2,933; 3,082 | 2,102 to 2,224 | 2,728 | 1,144 | 172 | 1,471 | 47 |
| Second step | 3,770; 3,623; 3,784 | 1,893 to 1,984 | | 1,394 | | | 31 |

## The changes

No check was dropped. The changes within a step were not timed apart, but most have a phase of their own in the next table.

| Step | Change |
| --- | --- |
| First | **One listener for a warden's runs.** Before Linux 7.1 each run installed a filter and started a teller. The teller also hid that the task had been alone, so each run searched `/proc` and read `/proc/vmstat`. |
| | Small files are written straight to their names. The folders of inputs keep their date. An order has one environment. Vouches are parsed only when their bytes change. |
| Second | The folders that vouch for a sandbox, and four files of `/proc`, stay open. A count of inodes shows that a run has made only its output. |
| | The slot's folders are reset after the verdict, and the node drafts the next order while its job waits. |
| | The last output of a queue no longer waits 20 ms for others. That is the 47 to 31 ms. |
| Third | A run's streams are opened and closed, and its processors given up, while the node takes the verdict. Its gain does not show beside the spread. |

## Where the time goes

Means in µs for a task with no input, from [timers in the warden](a-tiny-tasks-slot.timers.patch).

| Phase of the slot | First step | Second step | Shell, second step |
| --- | --: | --: | --: |
| Waiting for the order | 202 | 118 | 351 |
| Decoding it, and the inputs | 40 | 40 | 178 |
| Checking the sandbox | 75 | 40 | 120 |
| Streams, processors and the counts before a run | 122 | 115 | 178 |
| From `clone` to the task's end (**the floor is 162**) | 349 | 365 | 1,280 |
| Looking for leftovers | 22 | 11 | 12 |
| Pauses, signals, the sandbox again, and the teller | 122 | 81 | 136 |
| Ending it, and its limits | 120 | 96 | 228 |
| Taking the output, and the verdict | 76 | 53 | 92 |
| Clearing | 60 | 92 | 192 |
| All | 1,188 | 1,011 | 2,767 |
| By the rate, which has the plan's start and end too | 1,296 | 1,066 | 2,869 |

| Processor time in the median release run, µs, user + kernel | Nodes | Warden | Task |
| --- | --- | --- | --- |
| 0.7.0 | 466 + 460 | 144 + 716 | 386 + 40 |
| Now | 489 + 422 | 123 + 504 | 275 + 30 |

The kernel tells user from kernel time by samples, and a task is mostly over before one. So only the sum of its two figures means anything.

## The warden's own listener

| Option | Verdict |
| --- | --- |
| No filter until a program is seen to connect | Nothing would see its first `connect`. |
| A teller that rests in a held call, so that it needs no pipe | That sleep can be ended only by a kill, which I expect to block a freezer. |
| Put the filter back after every run that holds up more | Filters cannot be removed, and each slows `close`. |
| **Put it back after 1, 2, 4 and so on plain runs** | Built. A million runs leave 20 filters at most. Meanwhile a run costs what it did. |

The teller sends no signal as it ends, so the wait for a task's last process passes it by. It is asked again before a run unless the last one ended with nothing left.
It costs one more process for each slot, with no memory of its own.

## What lost, and wrong guesses

- I took an idle processor's slow waking for a large part. [Polling for 300 µs](a-tiny-tasks-slot.spin.patch), on the second step, gave 3,785 and 3,919 a second against 3,754, for up to 5% more processor time.
- A queue of 8 jobs a slot in place of 4 gave 2,878 against 3,087, once.
- The busy machine on which I wrote this has Linux 7.3, where no run has a listener. Its profiles lacked the largest part, and at a load of 60 to 100 its rates said nothing.
- A second warden for each slot would hide the checks behind the next task, but only on spare cores. Kept to four cores, 0.7.0 ran 1,652 a second and the second step 2,304, once each. It was not built.

## What stands in the way

- **Landlock** copies some 250 rules into each task's domain. That is 7% of the warden's samples, and most of the rules are there because `/etc` holds secrets.
- **The round trip to the node** takes 230 µs, of which the warden uses half. Only an order that is left at a busy warden would end it. A cancel, a suspension and another try would all have to cope with that.
- **Half of all processor time is the nodes'**, and did not fall. It is flat: in a profile on the busy machine no function of ours had 1%.
- **Python's loss is real, and not fixed.** It is 1.5 to 2 ms a task, and went away in one run without the lasting listener. [Why is not known](../runs/timed-against-0.7.0.md#where-python-loses-it).
  A job of over 10 ms is not handed over ahead, so its slot waits for the bundle's hash and for a step of the node.
- **Plans that follow each other without a pause** should still wait for the pace of packs, which is one in 200 ms or more after a burst of 16. That was not changed, though `bench/run results` now gives 59 ms for them, from 198. The `responses` benchmark was not run.

**Tests.** Three in `reuse.rs` of crates/runner/tests/tasks count process ids, inodes and calls, and failed on the runner of 5a9f84ea.
The daemon's `the_last_output_of_a_queue_waits_for_no_other` was not seen to fail. Drafting, the vouches and what moved behind the verdict have no test of their speed.
