# A replaced file in `/etc` cost every run, though none opened it

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/etc-file-stops-long-tasks/README) tells how it showed.

**Cause.** A replaced file is closed to a running task, and nothing told whether the task had wanted it.

**Fix.** The task starts again with its openings held up and noted. From then on only a setting that it has opened counts. The same notes [serve checkpoints](etc-update-mixes-checkpoint.md).

**Options that lost.** inotify does not report a refused opening, and reports those of other processes. To grant all of `/etc` and cover the secrets with mounts opens a secret that is replaced. To note openings in every run would slow all, and let signals interrupt them.

**Test.** `tries::a_changed_setting_matters_only_to_a_task_that_opens_it` in crates/runner/tests/tasks.

**Cost.** A run that meets such a change starts once more, or twice if a signal interrupts an opening. Without a seccomp listener it is lost as before.

**What is left.** The openings of 32-bit programs are not noted.
