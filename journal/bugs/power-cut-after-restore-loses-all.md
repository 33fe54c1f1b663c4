# A power cut soon after a restore lost what the node had confirmed

A tester that is a model found it on real nodes. A store was restored with `cp -a`, the node confirmed a put and a plan, and the power was cut within 35 s. Both were gone.

**Cause.** A start took the files that it found for durable, and commits sync only what they write.

**Fix.** A start on a copy, or on a store of an earlier format, first syncs each of its files and folders. Every start syncs the files in the folders of its keys and settings.

**Test.** `a_power_cut_soon_after_a_restore_loses_nothing` failed before. It needs root, as does `keys_that_were_just_copied_outlast_a_power_cut`.

**Cost.** One `fsync` for each file, once. For keys and settings, one at each start.
