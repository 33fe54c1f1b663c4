# Tiny tasks

## The problem

`bench/run results` fell from 10,370 tasks a second at a728b13 to 4,816 at 484379f. Each fix in between had added a check to every run.
A trace showed a new Landlock ruleset for each task, two walks of `/proc` after its end, and `/proc/vmstat` read twice in ten pieces.

## What each change gains

The `spawn` example on one slot, in the test profile. Builds ran side by side, three times for 5 s, on a machine at a load of about 60. There every
waking finds cold caches, so the times are high, and a rate says nothing. Each row includes those above it.

| Change | System calls | Processor time, µs |
| --- | --: | --- |
| Before | 584 | 1,857; 1,986; 1,816 |
| The ruleset is kept while its paths lead where they did | 188 | 1,261; 1,323; 1,413 |
| One reading of the warden's children shows that nothing is left | 149 | 1,213; 1,242; 1,232 |
| `/proc/vmstat` is read in one call. The kernel adds up all cores' counters for each | 131 | 1,067; 1,129; 1,086 |
| The same build, beside the next three | | 1,148; 1,257; 1,169 |
| A lone process that ended well needs no count of kills, and a count serves the starts of 10 ms | 132 | 881; 956; 1,021 |
| Only folders that a task touched are cleared | 111 | 897; 930; 997 |
| A bare `vfork` and `execve` in C, with no sandbox | | 388; 393; 407 |

Under `strace` a run takes over 10 ms, so those counts still have one reading of `/proc/vmstat`.

The last change gained nothing that shows. It stays because kinds that take turns no longer mount `/tmp` anew, which would have voided their rulesets.
Writing it also showed that a mode which a task gave `/tmp` or `/dev/shm` reached the next task.

## When a ruleset may be used again

| Option | Verdict |
| --- | --- |
| Always, as at a728b13 | A file that `ldconfig` replaces can no longer be read. |
| While each path in the settings has its inode | If the node's folder is moved into a readable one and a link is left, all inodes stay and the keys are open. |
| Until inotify tells of a change | One call, but instances are scarce, and a network file system gives no events. |
| **While no mount, and no name on the way to any path, has changed** | Built. A folder's change time vouches for all its names once it is 3 s old. That takes about 25 calls, and 7% of a run. |

## The node's side

At that load the nodes took 45% of the processor time, with no function of ours above 0.3%. Waking threads and syncs led, which [follow the clock](raw-speed.md) and not the tasks.
Two waits were found by reading:

- The job that got a slot started on the thread of the last one, and so only after that had stored its output. The last one now yields first.
- At most 64 outputs wait for a sync, which waited 20 ms for more. That held a node to 3,200 tasks a second, whatever its slots. The sync now starts at 32.

These two, a queue of 10 jobs a slot in place of 4, and starting a task on its warden's core can only be judged on an idle machine.
[The patch](tiny-tasks.patch) has a switch for each. The first two are in the product, and the other two are not.

## On real nodes

10,000 tasks on four one-slot nodes, release builds side by side, at a load of about 100.

| Build | Processor time a task, µs | Of which outside the nodes | Tasks a second |
| --- | --- | --- | --- |
| 484379f | 4,080; 3,239; 2,876 | 2,350; 1,933; 1,875 | 439; 511; 562 |
| 225755a | 2,546; 2,206; 1,568 | 1,271; 1,060; 870 | 594; 678; 808 |

## On an idle machine

Timed in turn on 32 idle cores, three times each. Both rates doubled, which misses the aim of 2.2 times.

| Build | `bench/run results`, a second | 20,000 tasks on four slots, a second |
| --- | --- | --- |
| 484379f | 5,014; 5,106; 4,641 | 2,470; 2,464; 2,215 |
| The runner's changes | 9,311; 9,643; 8,371 | |
| And yielding | 9,677; 9,684; 8,978 | |
| And the early sync, as built | 10,015; 10,025; 9,305 | 4,933; 4,574; 4,652 |
| With the deeper queue | 9,493; 9,667; 9,506 | |
| With pinning | 9,661; 9,741; 9,310 | |
| With both | 9,653; 9,868; 9,296 | |

**Tests.** `reuse.rs` in crates/runner/tests/tasks. Six faults were planted in the new code, in two builds, and the tests meant for them failed.
