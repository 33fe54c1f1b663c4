# A write to a large input could fail unseen

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/full-disk-cuts-write-to-input/README) tells how it showed.

**Cause.** Large inputs lie on the disk, though the run counted as in memory, so nothing watched the room there.

**Fix.** A try in memory that has written to an input on the disk starts again on the disk. There it has the checks of room, and is unsure, as any run on the disk is.

**Test.** `tries::no_run_is_sure_whose_inputs_on_the_disk_have_changed` in crates/runner/tests/tasks, which failed before. It fills no disk: the tests in `disks` show what a run on the disk does then.

**Cost.** Such a program starts twice in each of two runs, unless its kind has `checks_writes`.
