# A restart hid a wipe, and a posted pin came too late

A model found it with `tests/bugs/restart-after-wipe-drops-posted-pin`. A wiped rover restarted before its first letter came. It then signed sweeps at once, and pinned data was deleted.

**Cause.** Only the first start knew that it had begun empty. A restart also replaced the stored clock by which a restore shows.

**Fix.** The record `Starts` lists the latest starts on the disk, and whether the first found it empty. Word of an earlier start is compared with all of them. The list begins again once a loss is known.

**Test.** `so_does_one_whose_restored_writer_restarts_before_it_hears_from_anyone` failed before. Its twin for a wipe did not, since an archive learns of that from `keys/sent`. Only the script shows the wipe of a rover.

**Cost.** One more record in format 1.7, written at each start.

**After 128 starts.** The full list dropped its first start, which dates it, so the loss was missed again. It now drops the second.
`so_does_one_whose_writer_restarts_more_often_than_its_disk_lists` failed before. Word of a start that has left the list can now pass for a loss, which holds up sweeps for one `silence`.
