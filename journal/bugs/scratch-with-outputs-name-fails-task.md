# A task fails if it leaves a scratch file with the name of its output

**Fixed in part.** A tester that is a model found it on real nodes. [Its script](../../tests/bugs/scratch-with-outputs-name-fails-task/README) tells how it showed.

**Cause.** Any differing file with the output's name in its path was taken for output that a `cd` has lost. That came with the fix for [joined paths](joined-output-path-empties-result.md).

**An attempt that was undone.** Such a file only called for another try, in which the warden held up each write. The run failed only if a process wrote to the output's name in its own current folder.
That [accepted empty outputs](copy-after-cd-accepted-empty.md), which is worse.

**Options that lost,** by argument. A closer watch cannot help: `cd a; out=$PWD/$1; cd ..; echo 2 >> $out` loses output by the same write with which another script makes a draft.
To spare a file that is older than the output would accept `echo 1 > $1; (cd a; echo 2 >> $1); echo 3 >> $1`. A try with an absolute path would fail programs that join it to `$PWD`.

**Fix.** A try that leaves such files is followed by one whose `{output}` [climbs past the root](../decisions/the-outputs-name.md). No `cd` can lose that path, and it can be joined to `$PWD`.
The run counts only if both tries leave the same output and the same stray names. Lost output would have moved into place, while a file that is named by `basename` stays. The names are compared too, because a program that cuts the path at its first dot loses the same part in both tries.

**Test.** `a_scratch_file_may_have_the_outputs_name_but_hides_no_loss`, which failed before.

**Cost.** One more try, only for runs that used to fail.

**What is left.** These still fail, and each has a test in `known_issues`:

- A scratch file that is named by the whole path, as `logs/$1` is. Under the climbing path it is the output itself.
- A kind that keeps checkpoints, since its second try would resume after the lost write. So does an output that holds its own path, and a node whose folder has a space or another sign that a script would split at.

An output folder that is empty is never cleared in this way either.
