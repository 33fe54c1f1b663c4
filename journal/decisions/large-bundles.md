# Large bundles

[Bundles](bundles.md) had been tested with 3 MB. All figures here are from one machine of 32 cores, with a load of 30 to 120. So trust the bytes, and only large ratios of times.

## A rollout

The bundle had 250 MB in about 6,400 files: a Python installation with its packages, and 22 MB of noise. Of three real nodes, an archive had it first, and a rover was behind a lander.
A proxy, or the script that moved the letters, counted the first hop in both directions. Each case ran once.

| Bytes between archive and lander | A link | Letters | Letters, a fifth of them lost |
| --- | --: | --: | --: |
| The first version | 89.4 MB | 89.2 MB | 109.4 MB |
| One line of the script changed | 12.6 kB | 19.4 kB | |
| A line of 600 bytes added inside a library of 115 kB | 28.3 kB | 36.9 kB | |

A task gave the right answer after each. A rover with a wiped disk also got the bundle after its parts had been released. But 89 MB then
crossed between archive and lander too, though both had the bundle. Probably the parts that the lander put again drained as raw data does. Short contacts and light time were not tried.

Nothing broke, but a later version took 20 to 74 s to be ready. The node synced one file after another, and took up no fleet file meanwhile. It now syncs 16 at once.
A script that does just that to the same files took 1.1 to 1.3 s, against 17.2 to 18.8 s. `syncfs` would wait for all else on the disk too.

## Checking the files for each run

Each run compared the times of every file, before and after. Only the last option was built. It was deleted once [every result waited for a hash](#rot), whose walk serves all the runs that share it.

| Option | Verdict |
| --- | --- |
| Look once a second | A tiny task would be accepted from an edited file |
| Reuse the last walk as the next run's start, and share one among runs that end together | Gains a factor of twice the slots, and still grows with the bundle |
| A private copy in memory | 250 MB of a rover's memory for each version |
| inotify for changes | It misses a write through a mapping, or through a hard link elsewhere. Those were caught before |
| **inotify for changes and openings, and then the times of the files that were opened** | It costs what the task itself did |

| 300 tiny tasks on a real node of 2 slots, test build, three times in turn | Before | After |
| --- | --: | --: |
| A bundle of 15,000 files | 23.7 to 27.4 s | 1.1 to 1.3 s |
| A bundle of one file | 1.0 to 1.2 s | 1.0 to 1.1 s |

Two races shaped it. One run's check reads the openings of another, so each file keeps the turn of its last opening. And a queue that overflows loses openings,
so a run that is older than the watch gets the whole walk. `no_change_under_a_run_is_missed_whatever_other_runs_do` has both.

The whole walk also remains after any change or mount, on a file system that another machine may write to, and where watches are scarce.
One thing is seen later than before: a write that gives no event, to a file that no run opens. It is found when a run opens that file. Until then a program can see only its size, mode and times.

## Who has which version

`nodes` named the programs that a node lacks. But a node that had not heard of version 2 lacked nothing, and so looked ready.

| Option | Verdict |
| --- | --- |
| The time of each node's fleet file | It says that a node is behind, and not in which kinds |
| The digests that neighbours exchange | They go no further, so Earth would know nothing |
| A new shard | A change of both formats |
| **Those digests as figures of the node's profile** | About 11 bytes for each program. The profile is written again when they change |

A digest can be read only by a node that knows the version. So a node on an earlier version of a kind without a bundle shows only as lacking the latest.

## Rot

A model that tested bundles changed an unpacked file through a mapping whose page was already dirty, which keeps the file's times, as rot does.
Wrong results were then accepted until the node restarted, since a hash counted for as long as the times stood. Installed programs went through the same cache.

| Option | Verdict |
| --- | --- |
| Hash after every run | No window, but a tiny task pays for the whole bundle. It was first chosen up to 4 MB, with 16 kB more for each file. That covers scripts and their tables, for a few milliseconds a run at most |
| Hold each result until the next hash | No window, and no more hashing. But at most 64 outputs may wait, so a hash of 1 s allows 64 results in 100 s, and makes each up to 100 s late (reckoned, not built) |
| Hash with the store's scrub | Up to 7 sols of wrong results |
| Hash only the files that a run opened | A shorter window, but the recipe has one hash for each folder, and none for a file |
| A hash counts for 100 times as long as it took | About 1% of a thread for each busy kind, and nothing for an idle one |

Larger programs first got the last, which left a window of up to an hour. **Now a result counts only after a hash that began after its run ended,** at any size, and all that wait share one.

What was reckoned against that has two answers. A run whose hash takes over 20 ms gives up its slot while it waits. And such hashes begin ten times as far apart as they take, and 10 s at most, unless many results wait. Three may come in a burst, so a short chain of tasks does not wait.
So a busy kind cost a tenth of a thread for a hash of up to 1 s, where it had cost a hundredth. Tiny tasks were bound to 64 results a hash.

| A real node of 2 slots, 100 MB in 3,000 files, test builds, one run each on a busy machine | Before | After |
| --- | --: | --: |
| Wrong results of 10, after rot through a dirty mapping | 10 | 0 |
| 300 tiny tasks | 4.5 s | 10.6 s |
| The node's processor time for those | 1.1 s | 5.2 s |

A second model then tried 339 MB in 7,900 files, with NumPy, SciPy, pandas, Matplotlib and scikit-learn. Tiny tasks kept one thread hashing while the slots stood still, and each kind hashed the same bundle by itself. Now:

- A run that waits takes no thread, and 512 may wait, or 64 whose output is a file. Even a crowd of half that many leaves a pause as long as the hash. More would slow the core, which scans its jobs.
- Kinds with one bundle share its hash.
- The hash takes the archive in pieces of 256 kB. With that alone, a plan of one task cost 0.72 s of processor time for 0.87.
- A start walks the bundle only if nothing has for 10 s. It had done so whenever the last hash was that old.

| Four slots, test builds, one run each, a load of 100 on 32 cores | The node's processor time for a task, before | After | The plan's time, before | After |
| --- | --: | --: | --: | --: |
| 600 tiny tasks | 58 ms | 5 ms | 72 s | 16 s |
| 400 of 0.1 s | 78 ms | 7 ms | 80 s | 17 s |
| 96 of 1 s | 83 ms | 37 ms | 42 s | 26 s |
| The same in three kinds | 189 ms | 50 ms | 37 s | 35 s |
| 8 of 20 s | 599 ms | 502 ms | 44 s | 42 s |

Without the last change, the rows had 5, 15, 49, 112 and 482 ms. The node now uses 0.10 to 0.20 of a thread in all, and used up to 0.49.

A long task that ends alone still pays for a whole hash. That has three walks, for the times, the bytes and the modes, which could be one.

To hash only the files that a run opened would cost less. But the hash's own openings cannot be told from a task's, so with runs that overlap the set never shrinks.

A failed run waits too, or rot would use up a task's attempts. The files' times are taken with the hash: otherwise a run could read rot, and then pass on the files that another run's find had restored.
At first only the run whose hash found rot in an installed program was dropped. The others that waited hashed again, and counted if the rot had passed. Now the node keeps when each inode was last found wrong, and no run of any kind counts that began with that file before then. Rot that comes and goes between two hashes is still unseen.
The hash reads through the page cache, as runs do, so rot under a cached page is found only once that page is read from the disk again.
