# A scratch folder named `proc` hid a join

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/scratch-proc-hides-join/README) tells how it showed.

**Fixed on a disk, and open in memory.**

**Cause.** The try with the link was taken to show that the program joins no path, though the program had removed the link first. In memory, a folder that is made and removed between two checks leaves no trace at all.

**Fix.** If a program has used the name and not followed the link, one more try follows. It has no link, and the warden holds up each call that takes a path and reads that. It never counts.

**Options that lost.** Dots for every program that removes the link would spoil those that cut a path and join none. To hold up the calls of every first try would slow every task. An inotify watch would tell of the name in memory, but takes another of the user's 128 instances for each slot. It was argued, and not tried for lack of time.
Relative paths for programs that print, as before, would bring back [the cut at the dot](printing-program-cut-at-dot.md), which needs no rare name.

**Test.** `habits::on_a_disk_a_scratch_folder_named_proc_hides_no_join`, which failed before.

**What is left.** The run in memory, which `known_issues::in_memory_a_short_lived_folder_named_proc_hides_a_join` shows. On a disk, the further try learns nothing on a node without a listener, or if a signal ends it before the join.
