# A write to the output after a change of folder can go unseen

A model read it in the code, and tests then showed it.

**Fix.** [The output's path now leads to one place from every folder](../decisions/the-outputs-name.md), and the search for stray files is gone.
`output_arrives_from_every_folder_and_process` failed before. What follows is how it stood in 0.6.0.

**Cause.** `{output}` is a relative path, since [no path without dots survives both a `cd` and being joined to `$PWD`](../decisions/the-outputs-name.md). The warden looked only for files that were left
in the working folder. A write that fails, or whose folder is removed, leaves none.

**What is fixed.** An empty output folder now calls for [a try with its writes watched](scratch-with-outputs-name-fails-task.md), and a file that is left in the run's `/tmp` or `/dev/shm` fails the run.
`output_that_a_change_of_folder_has_lost_without_a_trace_fails_the_run` failed before. It costs a program whose folder is rightly empty one or two more tries.

**What is left.** A part is lost unseen if the rest is in place and no file is left of it. By reading, so is all of it if [a tool that opens the folder first](copy-after-cd-accepted-empty.md) put it in a folder that was then removed.
The program does the same by hand, given that path.

**Two attempts that were built and undone.**

| Attempt | What came of it |
| --- | --- |
| [A path that climbs past the root](../decisions/the-outputs-name.md), in every try | It brought back [a wrong result](dot-in-output-path-drops-files.md) for a sound program. |
| Watch every try, and fail one that writes to the output's name in another folder | It caught the removed folder, but failed the sound `cd build; seq 2 > $1; mv $1 ..`. A script with a background step took four starts for a result, not two. |

**Why no watch can settle the removed folder.** Take `echo 1 > $1; (cd a; echo 2 >> $1); rm -r a`. One author meant the second line for the output. Another meant it for a scratch file, and had the right result from 0.5.0. The calls are the same.

A write that fails could be told apart. That takes holding up the calls of every run on every node, where a signal can fail one before the warden has seen it. It would put sound programs at risk for one that loses the same part by hand.
