# A start after a power cut read every pack

A model found it with `tests/bugs/power-cut-reads-whole-store`. The cut came a second or two after a put.

**Cause.** The file `commits` notes when it was written. A cut can keep its bytes without its times, or the reverse, and that looked like a restore.

**Fix.** A restore that keeps no times must have left both `commits` and `FORMAT` later than the noted time. No commit writes `FORMAT`. A full sync would have mended only one of the two cases.

**Test.** `nor_has_a_power_cut_that_parts_the_count_of_commits_from_its_times` failed before.

**Cost.** Only the scrub finds a hollow pack after a restore that writes in place, keeps no times and also skips equal files.
