# A put took a rounded file time for a rest

**Found by** a tester that is a model, with [a script](../../tests/bugs/put-trusts-coarse-file-times/README).

**How it showed.** On a disk with whole seconds, `put --each --follow` bound the first part of a frame whose camera paused for only 1.5 seconds.

**Cause.** The age of the modification time passed for the time that the file had stood still. A disk rounds that time down, and a copier sets it back.

**Fix.** One function, `stillness`, gives the least that the rest can have been. It goes by the later of the times of modification and of change, and takes 2 seconds off if that has no fraction. It does so for watched time too, since a write within one tick changes nothing. A change of either time during the rest makes the file unfinished.

**Test.** `no_file_seems_to_have_stood_still_for_longer_than_it_has`, `a_file_rests_though_its_writer_sets_its_time_back`, and the script, which CI runs.

**Cost.** A file that was just moved or copied into a folder rests for 2 seconds, though its time is old. On coarse disks a fresh one rests for up to 4.

**What lost.** The time of change is no part of what a follower remembers of a stored file. A `chmod` or a backup's hard link would then put released frames again.
