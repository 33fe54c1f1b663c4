# own-scratch-hides-full-disk

**Found by** a tester that is a model, reading [the fix for a full disk](full-disk-cuts-accepted-output.md).

**How it showed.** `gen > tmp; cat tmp > $1; rm tmp` ran with 80 MB free and 60 MB of output. `cat` failed, `rm` freed the room, and
20 MB were accepted.

**Cause.** The warden looked at the free room every 100 ms. A task that fills the disk itself can clean up sooner.

**Fix.** Each check also reads how many bytes the task's processes have written since the last. If the room that was free then could not
hold them, the run is given up as the node's fault (`warden/room.rs`). No more than the output limit is counted, so a disk with room for
that is never in doubt.

**Options that lost, and where else I looked.** Holding up `unlink` misses files without a name, and lets signals interrupt it. A log need not
tell of the error. Linux's count of bytes for the disk alone is zero on tmpfs. A disk that others fill and free between two checks is
still missed.

**Test.** Two more cases in `a_run_on_a_full_disk_gives_no_result`, in `crates/runner/tests/tasks/disks.rs`.

**Cost.** Writes to pipes count too. So where less is free than the output limit, a sound run that passes more than the free room through pipes
between two checks is thrown away. [That now holds only on tmpfs](pipe-traffic-taken-for-full-disk.md). One file of `/proc` is read for each process in each check.
