# A stand-in for `/tmp`

## The problem

Without namespaces the sandbox refuses a run `/tmp` and `/dev/shm`, [alike in both runs](../bugs/closed-tmp-cuts-both-runs.md). So 0.6.0 gave such a run no result.
That stopped scripts which try `/tmp` and fall back to `$TMPDIR`. On nodes without a seccomp listener it stopped even `echo 5`.

The first remedy judged by what the program did next. A refused run counted if it then wrote to `$TMPDIR`, and printed no error.
So `exec 2> /dev/null; seq 5 > /tmp/f; : > $TMPDIR/g; cat /tmp/f | wc -l` was accepted with 0.

No such rule can be safe. `mkdir /tmp/d || d=$TMPDIR` and `mkdir /tmp/d && n=5` make the same calls, and only the first gives the right bytes when it is refused.
So **no try counts that was refused, or can have been.**

## Options

All but the last were argued.

| Option | Verdict |
| --- | --- |
| Let a refused run stand where no node could do better, and say so | It accepts the 0 that was the first bug. |
| Grant the machine's `/tmp` | Tasks would read each other's files, and two that use one name would mix their bytes. |
| Link each new name to a private folder | `find`, `tar` and `rm -r` treat a link otherwise than a folder, and say nothing. |
| Grant a new folder, and rename it to the name that is asked for | Other slots would see the name and be refused it. A lock against that would idle the machine. |
| **Answer the calls from a private folder** | Nothing shows outside the run, and a call that cannot be answered ends it. It adds about 250 lines. |

At first only a run that had written there paid, with one more start and a held call for each path. On real nodes, eleven scripts ran six times each, with `sort -T`, `tar`, `gzip`, `sed -i`, SQLite and Java.
None gave a wrong result. Ten gave all six, and Java had given four when its 10 seconds were up.

A second model then compared 42 scripts with their runs in namespaces, and two gave other bytes. A root warden made the calls with its capabilities, so a script overwrote its own
read-only file. And `rmdir d/.` removed the folder. The warden now sets its capabilities aside for each call, and keeps the dot. Ten gave no result, among them `cd` into a
subfolder, `cp -a`, `tar x`, `ls -l` and Python's `shutil.move`.

## From the first try

Until a run wrote there, it saw the names in the machine's folder. A script that found its file from a run by hand skipped making it, and was refused the reading unseen.
So now every path is held up from the first try, and one rule serves reads, writes and semaphores. A try that is interrupted and has asked for nothing there, or only for semaphores, is made again with fewer calls held up.

I had argued that most scripts would then be interrupted. That was wrong: five scripts with pipelines, globs and Python took 1.00 to 1.05 starts for each of 55 to 180 runs, on a machine with a load of 70 on 32 cores.
What a held call costs on an idle machine was not measured.

It was right for programs that get many signals, as a second model found at a load of 100. Four that never touch `/tmp` took 3.1 to 4.0 starts for each of ten tasks, where they had taken the 2 of any unsure node:
shell loops with background jobs, Perl that forks, and Python with a timer. All results were right. The rule stays, since the other gave a wrong result.

Times and owners are now passed on, and extended attributes are not supported, as on some file systems. That lets `cp -a`, `tar x`, `ls -l` and `shutil.move` through.
No process can change another's folder. So for a `cd`, the warden makes an empty *porch* of that name in the real folder, and lets the call through. Relative paths then lead to the stand-in as absolute ones do.
Runs can share a porch, since none sees what is in it, and the last to leave removes it. One that a crash leaves stays empty.

A simpler rule was sought again, and none was found. To lend a run the real folder under a lock needs the same table of calls, since Landlock cannot grant only new entries. A leftover would then stop its kind for good.

The first `execve` would wait for a warden that waits for it. So it carries a mark in an unused argument, which the filter lets pass.

## Without a listener

A filter cannot read a path, and the kernel tells nobody of a refusal. So the calls that would have been held up kill the process. A fork does too, since a parent can hide its child's end.
That leaves single processes that only print, and kinds with `checks_writes`. It is more than 0.6.0 ran there, and much less than 0.5.0 did.
A traced try that serves only as a survey could let the others run. It would bring the tracer back, and was not built.

## What is left

- Without a listener too, a program that finds a file in the machine's folder is refused the reading unseen. Every program reads files, so none could run if that ended it.
- A run gives no result if it starts a program from there, makes a symbolic link, pipe or socket there, renames a folder that it has entered, or has a 32-bit step.
- A 32-bit program's own writes there are refused unseen.
- A run whose held calls are interrupted in five tries in a row gives no result. A loop of 30 background jobs that appends to a file there had none in 10 s, under either rule.
- A program that walks the top folder of its inputs, hidden entries too, finds the stand-ins there.
