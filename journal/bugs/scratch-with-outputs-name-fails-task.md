# A task fails if it leaves a scratch file with the name of its output

A tester that is a model found it on real nodes. [Its script](../../tests/bugs/scratch-with-outputs-name-fails-task/README) tells how it showed.

**Cause.** Any differing file with the output's name in its path is taken for output that a `cd` has lost. That came with the fix for [joined paths](joined-output-path-empties-result.md).

**An attempt that was undone.** Such a file only called for another try, in which the warden held up each write. The run failed only if a process wrote to the output's name in its own current folder.
That [accepted empty outputs](copy-after-cd-accepted-empty.md), which is worse.

**A second attempt that was undone** (4c7427b4). Such files called for a try whose `{output}` climbs past the root, and the run counted if both tries left the same.
That let a script [delete outside its folder](climbing-path-leaves-scratch-folder.md), and [accepted a short output](base-name-after-cd-accepted-short.md).

**Options that lost,** by argument. A closer watch cannot help: `cd a; out=$PWD/$1; cd ..; echo 2 >> $out` loses output by the same write with which another script makes a draft.
To spare a file that is older than the output would accept `echo 1 > $1; (cd a; echo 2 >> $1); echo 3 >> $1`. A try with an absolute path would fail programs that join it to `$PWD`.

**Fix.** [The output's path now leads to one place from every folder](../decisions/the-outputs-name.md), and the search for stray files is gone. `a_scratch_file_may_be_named_after_the_output` failed before.
