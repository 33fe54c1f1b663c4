# A checkpoint outlasted an update of the settings that its task reads

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/etc-update-mixes-checkpoint/README) tells how it showed.

**Cause.** Its key covered seven names in `/etc`, though tasks may read all of that, and a part of `/var/lib`.

**Fix.** A checkpoint holds a digest of every readable setting. If one differs, the task begins afresh with its [openings noted](etc-file-stops-long-tasks.md), and from then on only those that it has opened count. So a file that changes every night costs one fresh start, and not every one. Six paths that hold a machine's own records, such as `/var/lib/dpkg`, are left out to spare even that.

**Test.** `tries::a_changed_setting_matters_only_to_a_task_that_opens_it` in crates/runner/tests/tasks. It failed with the fix taken out.

**Cost.** About 20 bytes in each checkpoint for each setting, and a reading of `/etc` at the start of each run that keeps checkpoints. Without a seccomp listener, a setting that changes every night voids the checkpoint every night.

**What is left.** A task that only asks whether a setting exists, in a folder where it opens nothing, once its openings are noted.
