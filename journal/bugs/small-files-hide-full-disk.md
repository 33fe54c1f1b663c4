# small-files-hide-full-disk

Closed by [runs write to memory](../decisions/runs-write-to-memory.md).

**Found by** a tester that is a model, on real nodes, in a trial of the fix for [suspension-cuts-accepted-output](suspension-cuts-accepted-output.md).

**How it showed.** A script filled the disk with 18,000 small files, printed 20 MB and removed the files. It was accepted with 6 MB.

**Cause.** Free room was read in the same check as the walk of the working folder, which is spaced by its cost. So the room that the files had taken was not seen for seconds.

**Fix.** Room has a timer of its own. That also lessens [pipe-traffic-taken-for-full-disk](pipe-traffic-taken-for-full-disk.md), in which a sound run was thrown away for what it had piped between two checks.

**Test.** `many_files_do_not_put_off_the_check_of_room` in crates/runner/tests/tasks/disks.rs. It fails if room is checked with the walk again.

**Cost.** One more look at the task's processes every 100 ms.

**What stays open.** On tmpfs the files can come and go between two checks, and the count of written bytes misses the page that each takes. The count for disks has it.
[The larger reserve](suspension-cuts-accepted-output.md) hid this for standard output. With that undone, the tester's script showed it in one run of four, and
`known_issues::on_tmpfs_small_files_that_come_and_go_between_two_checks_cut_the_output` always does. I tried to count each write as 4 KiB more. That caught it, but it doubles the count of
ordinary buffered output, and gave up a sound run in `a_run_on_a_full_disk_gives_no_result`. The greater of the two counts would miss small files beside large writes.

**Also changed.** Room is set aside for standard output only once half of the last is used. Each patrol's allocation had raced with the script `full-disk-cuts-accepted-output`, which takes exactly all that is free.
