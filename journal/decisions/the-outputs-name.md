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
| `/proc/self/fd/997/…`, and those two only on need (built) | Yes | No, at first | Yes | Yes | Yes |
| **`/proc/self/fd/997/…`, and a link that no listing shows** | Yes | Yes | Yes | Yes | Yes |

No path alone has all five. One that survives a `cd` and being joined to `$PWD` either begins with `..`, or begins with a name that the working folder has.

I first took the dots for the smaller harm, and landed `/../proc` for commands with a bare `{output}`. That was wrong twice. SQLite 3.40 resolves paths itself, and refuses one that climbs past the root.
And `rm -rf "$cache/${1%%.*}"` then deletes the whole cache.
The link for all was wrong too. A second model found that `echo *`, `find` and `tar c *` gave other bytes than by hand, in silence, and that `mkdir proc` failed.

The next design gave the link only on need, and guessed that from the script's text and its log. But a lookup that fails leaves no trace, so a join in other words was [lost in silence](../bugs/link-in-working-folder.md).
Of the three harms, only those of a link that is *there* can be seen: a listing renews the folder's time of access, and a lookup the link's.

**So the link is always there, and no try counts that has seen it or wanted its name.**

1. The warden holds up `getdents64`, and answers a listing of the working folder without the link. It cannot move the task's descriptor on, since Docker refuses `pidfd_getfd`. So it puts its own in that place.
2. A command that has run on this warden without listing the folder holds nothing up, which spares tiny tasks the listener. If it lists after all, it starts again under the first rule.
3. A program that uses the name `proc`, or whose listing could not be answered, starts again without the link. If it has also joined a path, it fails and says why.
4. A try whose held call was interrupted does not count. After two of those that listed and never joined, the link goes.

That is about twice the code of the guess. What it still cannot see is a `mkdir proc` that fails with no word in the log, if the name is never used again. On a disk mounted `noatime`, a 32-bit program sees the link,
and a file named `proc` is refused unseen. A listing from outside, as through `/proc/PID/cwd`, costs a try. These lost by argument:

- Asking the kernel's cache of failed lookups, by `RESOLVE_CACHED`. tmpfs keeps none, and a disk's can be dropped.
- An overlay whose lower layer loses the entry while it is cached. The kernel calls that undefined, and it needs namespaces.
- A `$PWD` that names another folder. Shells reset it unless it has the inode of `.`, and a mount needs an entry.
- The link for all, and a second try for each program that lists the folder. That would double most Python tasks.

**Why a descriptor.** Without namespaces, only `/proc/self` leads to different places for different processes. `/dev/fd/997` is shorter, but gawk, as I recall its source, takes any such path for the descriptor.
A link in the machine's `/dev/shm`, named for the task, would need a lock and a clean-up. Python, Java and others close unknown descriptors before they start a child, so a seccomp filter keeps this one.
A refused `close_range` makes them close one at a time. glibc's `closefrom` would loop until the descriptor is gone, so its form of the call succeeds and does nothing.
A `dup2` onto it is refused, since `exec 997> log` lost the output that followed.

**Side files.** The output has a folder to itself, and anything else there that holds bytes fails the run. To adopt a lone file of another name would have spared `np.save` a correction,
but would accept the draft of `step > $1.tmp && mv $1.tmp $1; exit 0`.

## Inputs

They lie under their own names, in numbered trees, so that names which collide need no other rule. A command without `{output}` gets relative paths, so its working folder stays empty.

The listing has symbolic links then. With hard links, `gzip -d` would refuse a file. Inputs are copies, so their folders are simply writable. Between tries the warden removes what was added.
It tells a changed input by its time of change. By size and time of modification, a second try read what `cp -p` had put there in the first, and was accepted.
An overlay would undo changes to the inputs too, but needs namespaces, and copies a whole database that is opened for writing. A large shared input can later be mounted on its name, as those over 16 MiB are now.

## An old and a new node

They cannot talk, but each may run the same open task. If its bytes depend on paths or threads, the runs differ once the two meet, and that is flagged like any mismatch. A checkpoint's key now covers the whole
environment, so no run goes on from one of 0.6.0.

## What is left

`getcwd` and `realpath` give the slot's real path, which differs, and so does the shell's `$PWD`. To set that variable was undone: it mended only shells, and blinded the scripts in tests/bugs that tell nodes apart by it. A mount at a fixed place would mend that only on nodes with namespaces, and was not built. Without them it takes holding up `getcwd` and `readlink`, which every shell calls.
`known_issues::the_real_path_of_the_working_folder_differs_between_nodes` shows it.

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
