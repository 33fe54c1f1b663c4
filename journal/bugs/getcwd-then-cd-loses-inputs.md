# A script that noted, listed and left its working folder lost its inputs

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/getcwd-then-cd-loses-inputs/README) tells how it showed.

**Cause.** The text `cwd()` marks a program as one that [joins paths](link-in-working-folder.md). If it also listed its working folder, its inputs became relative paths, which no `chdir` survives.

**Fix.** Inputs then begin with `/..`, as the output does. That survives both a join and a `chdir`.

**Options that lost.** To go back to relative paths after a failed try would let a program that fails on bad input succeed without it.

**Test.** Two scripts in `commands::output_arrives_from_every_folder_and_process`, which failed before.

**Cost.** SQLite 3.40 refuses such a path, so such a program that opens an input with it now fails aloud. The changelog has the step.
