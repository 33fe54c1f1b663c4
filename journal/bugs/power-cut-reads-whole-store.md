# A start after a power cut read every pack

A model found it with `tests/bugs/power-cut-reads-whole-store`. The cut came a second or two after a put.

**Cause.** The file `commits` notes when it was written. A cut can keep its bytes without its times, or the reverse, and that looked like a restore.

**Fix.** A restore that keeps no times must have left both `commits` and `FORMAT` later than the noted time. No commit writes `FORMAT`. A full sync would have mended only one of the two cases.

**Test.** `nor_has_a_power_cut_that_parts_the_count_of_commits_from_its_times` failed before.

**What that left.** Only the scrub found a hollow pack after a restore that writes in place, keeps no times and also skips equal files. Three rules end it:

- After a clean stop, any change in the digest of the heap's times makes the store a copy. Two tests had stood in for rot by a write, and now put the file's time back, as rot leaves it.
- After a crash there is no digest, and to read everything would bring this bug back. So a start reads the items in the files that were written over two seconds after the last commit. A cut transfer or a power cut leaves a few such files.
  It first read whole packs, and this bug's script caught that: a large pack had its backup manifest in such a file.
- A store stays a copy until commits have dropped every flawed pack. Before, its first commit ended that, and a restart forgot the hollow packs.

`or_both_keeps_no_times_and_skips_equal_files`, `also_if_the_node_had_not_stopped_cleanly` and `a_copy_is_read_at_each_start_until_all_its_flawed_packs_are_gone` failed before.
While a node keeps a flawed pack, each start reads the whole store.
