# The paths that a task is given

A model that tried ten library calls which go by file names saw eight fail and two give wrong results. A world file was not found, so the coordinate 0 was accepted for 4500.
And output that was written after a `cd` was [lost unseen](../bugs/write-after-cd-goes-unseen.md).

## The output

Five things are wanted of its path. Each has a script in tests/bugs or a test that shows what happens without it.

| Option | Same place after `cd` | `$PWD/$1` | No dot to cut at | Equal without namespaces | Empty working folder |
| --- | --- | --- | --- | --- | --- |
| A bare, rare name, as in 0.6.0 | No | Yes | Yes | Yes | Yes |
| A mount at a fixed place, and a link (argued) | Yes | Yes | Yes | No | No |
| `../../(past the root)/…` (built for 0.6.0) | Yes | Yes | No | No | Yes |
| `/../proc/self/fd/997/…` (built) | Yes | Yes | No | Yes | Yes |
| `/proc/self/fd/997/…`, and a link (built) | Yes | Yes | Yes | Yes | No |
| **`/proc/self/fd/997/…`, and those two only on need** | Yes | No, at first | Yes | Yes | Yes |

No path has all five. One that survives a `cd` and being joined to `$PWD` either begins with `..`, or begins with a name that the working folder has.

I first took the dots for the smaller harm, and landed `/../proc` for commands with a bare `{output}`. That was wrong twice. SQLite 3.40 resolves paths itself, and refuses one that climbs past the root.
And `rm -rf "$cache/${1%%.*}"` then deletes the whole cache.
The link for all was wrong too. A second model found that `echo *`, `find` and `tar c *` gave other bytes than by hand, in silence, and that `mkdir proc` failed.

**So a program gets only what it needs.** Few join paths, and they can be told, whereas every `python3 -m` lists its folder.

1. The working folder is empty, and the path is plain.
2. The link is there from the start if the command or its script has `$PWD/$1` or `$(pwd)/$1`. It is there in a second try if the first [has looked for it](#asking-the-cache-of-failed-lookups).
3. If a try with the link has listed the folder, it does not count. The next has no link, and a path that begins with `/..`. The folder's time of access tells, so the warden lists it with `O_NOATIME`. On a disk without such times, the try is taken to have listed it.

[What that leaves open](../bugs/link-in-working-folder.md) needs two or three rare habits in one program. These lost by argument:

- An overlay whose lower layer loses the entry while it is cached. The kernel calls that undefined, and it needs namespaces.
- A `$PWD` that names another folder. Shells reset it unless it has the inode of `.`, and a mount needs an entry.
- The link for all, and a second try for each program that lists the folder. That would double most Python tasks.

### Asking the cache of failed lookups

Rule 2 first went by the script's text and the log, because we held that a failed lookup leaves no trace. The cache had been dismissed below, since tmpfs keeps none and a disk's can be dropped. Both have an answer.

`openat2` with `RESOLVE_CACHED` gives `ENOENT` for a name that was looked up in vain, and `EAGAIN` for one that was not, and adds nothing. This was tried on Linux 7.3:

| File system | Before | After a failed lookup | After the name was made and removed |
| --- | --- | --- | --- |
| tmpfs | `EAGAIN` | `EAGAIN` | `EAGAIN` |
| An overlay on tmpfs | `EAGAIN` | `ENOENT` | `EAGAIN` |
| ext4 | `EAGAIN` | `ENOENT` | `ENOENT`, unless the file was still open |

So the run's memory is shown through an overlay with an empty lower layer. The warden keeps an older failed lookup of its own, and a run during which that is dropped is unsure.
It needs no namespaces, rights or held calls, so all nodes give one program the same paths.

A lookup of `proc` need not be a join. So the next try has the link, and the link's time of access tells whether it was followed. If it was not, a third try has plain paths again.
Where the cache keeps nothing, every task takes those two tries. A try is judged at a checkpoint or at its end, and never sooner, or the paths in an output would depend on timing.

| Option | Verdict |
| --- | --- |
| An overlay entry that no listing shows | Argued. `mkdir proc` would fail unseen for every program, and nodes without namespaces would differ. |
| A real `/corvid`, and no result elsewhere | Argued. `wc {inputs}` would differ between nodes, or never run in a default container. And `./$1` would still miss. |
| Keep `../data`, and ask the cache for what a cut leaves, such as `.pgw` | Argued. The names cannot be foreseen, and a cut that only prints or writes leaves no failed lookup. |

**Cost.** A program that joins in other words than the manual's runs twice, and one that makes a `proc` three times. Before Linux 6.10, an overlay refuses `O_TMPFILE`, for which libraries have a fallback.
With the fixed path and the heap's hook, a tiny run's warden makes 202 system calls where it made 190. In four alternating pairs, at a load of 100 on 32 cores, such a run took 1.4 to 1.9 ms of processor time against 1.0 to 1.7 ms. That is too noisy to be a measurement, and wants a quiet machine.

**A wrong guess.** Without namespaces, the warden reads the links on each held path. So `rm -r proc` seemed to follow the link, until the corpus showed it.

### A link that no listing shows

While a failed lookup seemed to leave no trace, rule 2 was a guess. To be rid of it, [a design](the-outputs-name.patch) had the link always there. The warden held up `getdents64` and answered without it,
and no try counted that had seen the link, wanted its name, or had a held call interrupted. It landed, and was taken out again after a second model ran 42 small scripts with `{output}` under both designs.
These are starts for each of four tasks, on real nodes as root, with a load of about 75 on 32 cores:

| The program | On need | Always there | With `$PWD/$1`: on need | Always there |
| --- | --: | --: | --: | --: |
| `find`, `tar`, Python and Java that list the folder, with few signals | 1 | 1 | 2 | 1 |
| `echo *` beside background jobs | 1 | 2.5 | 2 | 5 |
| The same with `trap : CHLD` | 1 | 3 | 2 | Two had no result in 10 s |
| Python with a timer of 10 ms | 1 | 3 | 2 | None had |
| Perl that forks | 1 | 2.3 | 2 | 2 |
| Go, whose runtime signals itself | 1 | 2.8 | 2 | One had none |
| `cp -a d/. .`, or `touch .` | 1 | 2 | 2 | Failed |
| `mkdir proc`, and a file in it | 1 | 2 | 2 | Failed |
| `if mkdir proc` | 1 | **Wrong** | **Wrong** | **Wrong** |
| A lock on the folder, through the descriptor that lists it | 1 | **Wrong** | Not run | Not run |

It was alike as `nobody` and without namespaces, with twice the starts. No interrupted try was counted, so signals gave no wrong bytes. An idle machine would interrupt fewer calls, but a rover's cores are all busy.
The wrong guess was that signals seldom meet a listing. The kernel does not tell a call that it restarts from one that it fails, and a listing of any folder is held up.
The lock was lost because the warden cannot move a task's descriptor on, and so replaced it. And `cp -a` sets the time of access that was to tell of a listing.

So that design served a rare careless program at the cost of ordinary ones, and had silent cases of its own. These were argued:

- To fall back on dots after an interruption, and remember that for each command. It keeps both designs' code, and the first task of each slot still runs twice.
- Asking the kernel's cache of failed lookups, by `RESOLVE_CACHED`. tmpfs keeps none, and a disk's can be dropped.

**Why a descriptor.** Without namespaces, only `/proc/self` leads to different places for different processes. `/dev/fd/997` is shorter, but gawk, as I recall its source, takes any such path for the descriptor.
A link in the machine's `/dev/shm`, named for the task, would need a lock and a clean-up. Python, Java and others close unknown descriptors before they start a child, so a seccomp filter keeps this one.
A refused `close_range` makes them close one at a time. glibc's `closefrom` would loop until the descriptor is gone, so its form of the call succeeds and does nothing.
A `dup2` onto it is refused, since `exec 997> log` lost the output that followed.

**Side files.** The output has a folder to itself, and anything else there that holds bytes fails the run. To adopt a lone file of another name would have spared `np.save` a correction,
but would accept the draft of `step > $1.tmp && mv $1.tmp $1; exit 0`.

## Inputs

They lie under their own names, in numbered trees, so that names which collide need no other rule. A command without `{output}` got relative paths, until [a cut at the dot](../bugs/printing-program-cut-at-dot.md) showed their price.

The listing has symbolic links then. With hard links, `gzip -d` would refuse a file. Inputs are copies, so their folders are simply writable. Between tries the warden removes what was added.
It tells a changed input by its time of change. By size and time of modification, a second try read what `cp -p` had put there in the first, and was accepted.
An overlay would undo changes to the inputs too, but needs namespaces, and copies a whole database that is opened for writing. A large shared input can later be mounted on its name, as those over 16 MiB are now.

## An old and a new node

They cannot talk, but each may run the same open task. If its bytes depend on paths or threads, the runs differ once the two meet, and that is flagged like any mismatch. A checkpoint's key now covers the whole
environment, so no run goes on from one of 0.6.0.

## What is left

With namespaces, `getcwd` and `realpath` give `/proc/fs/work`. Without them they give the slot's real path, which differs. To mend that takes holding up `getcwd` and `readlink`, which every shell calls.
`known_issues::without_namespaces_the_real_path_of_the_working_folder_differs_between_nodes` shows it.

| A fixed real path by | Verdict |
| --- | --- |
| Setting `$PWD` | Built and undone. It mended only shells. |
| A new root with `/corvid` in it | Argued. A folder that is made in the machine's root later would be missing for tasks, though the node finds it. |
| Moving the warden's mounts there | Argued. Renames between the shelf, the run and the spool would cross mounts. |
| **A second mount that shares the first one's events, over `/proc/fs`** | Chosen. Every `/proc` has that folder. Each mounted input takes two mounts, so the most that get names in memory fell from 65,536 to 32,768. |

The given paths still lead through the descriptor, since only that is the same without namespaces.

## How 0.6.0 chose

Up to 0.5.0, `{output}` was the bare word `output`, and [a scratch file of that name](../bugs/scratch-named-output-empties-result.md) spoilt the result.
Programs that worked then must keep their bytes.

| Option | What came of it |
| --- | --- |
| An absolute path | Built and undone. `$PWD/$1` emptied the result, and without namespaces the path differed in each run. |
| `../made/output` | Argued only. A program that cuts at the first dot loses files. |
| `../../(past the root)/absolute/path` | Built and undone. It survives a `cd` and `$PWD/$1`, and passed seven of eight scripts on the output's path. In the eighth, a program that cuts at the first dot had a folder accepted without one of its files. |
| A link or folder in the working folder | Argued only. `*` would match it, where the folder used to be empty. |
| `output`, with a check for collisions | Argued only. The scratch file and the output have one path, so no watcher can tell them apart. |
| A bare name that no program would choose | Chosen. |

No path without dots survives both a `cd` and being joined to `$PWD`. The rare name shows where output was left after a `cd`. That run fails. The name also shows
in an output that holds its own path. Such a program runs again with `output`, and so keeps its bytes.
