# pipe-traffic-taken-for-full-disk

Closed for all but runs on the disk by [runs write to memory](../decisions/runs-write-to-memory.md).

**Found by** a tester that is a model, on real nodes, in a trial of the fix for [own-scratch-hides-full-disk](own-scratch-hides-full-disk.md), which caused it.

**How it showed.** A task piped 3 GB with 600 MB free, and each run was thrown away: "the disk may have been full for a moment".

**Cause.** The warden took `wchar` of `/proc/<pid>/io` for what the task had put on the disk. That counts pipes and devices too.

**Fix.** It reads `write_bytes`, which counts the pages of a disk that a process has dirtied (`Counter` in `warden/room.rs`). That includes mapped files, and a
whole page for a small one. Each warden first writes a file, to see whether its file system is counted so.

**What stays open.** Tmpfs is not, so `wchar` remains there. Linux has no other count, and without one a cut output would be accepted.
`known_issues::on_tmpfs_writes_that_take_no_room_are_taken_for_a_full_disk` shows it.

**Test.** `writes_that_take_no_room_are_not_taken_for_a_full_disk` in crates/runner/tests/tasks/disks.rs, which failed before.

**Cost.** One write of 64 KiB for each warden.
