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

Only a run that has asked pays, with one more start and a held call for each path. On real nodes, eleven scripts ran six times each, with `sort -T`, `tar`, `gzip`, `sed -i`, SQLite and Java.
None gave a wrong result. Ten gave all six, and Java had given four when its 10 seconds were up.

A second model then compared 42 scripts with their runs in namespaces, and two gave other bytes. A root warden made the calls with its capabilities, so a script overwrote its own
read-only file. And `rmdir d/.` removed the folder. The warden now sets its capabilities aside for each call, and keeps the dot. Ten gave no result, among them `cd` into a
subfolder, `cp -a`, `tar x`, `ls -l` and Python's `shutil.move`.

The first `execve` would wait for a warden that waits for it. So it carries a mark in an unused argument, which the filter lets pass.

## Without a listener

A filter cannot read a path, and the kernel tells nobody of a refusal. So the calls that would have been held up kill the process. A fork does too, since a parent can hide its child's end.
That leaves single processes that only print, and kinds with `checks_writes`. It is more than 0.6.0 ran there, and much less than 0.5.0 did.
A traced try that serves only as a survey could let the others run. It would bring the tracer back, and was not built.

## What is left

- Until a run writes there, it sees the names in the machine's folder. A script that finds its file from a run by hand skips making it, and is then refused the reading unseen.
  To hold up every reading of every run would show that, but most scripts would then be interrupted, and their next try holds up none.
- A 32-bit program's own writes there are refused unseen.
- A run whose held calls are interrupted in five tries in a row gives no result.
- A program that walks the top folder of its inputs, hidden entries too, finds the stand-ins there.
