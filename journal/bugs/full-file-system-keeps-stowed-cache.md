# full-file-system-keeps-stowed-cache

**Found by** a tester that is a model, on real nodes, in a trial of the fix for [put-refused-beside-stowed-cache](put-refused-beside-stowed-cache.md).

**How it showed.** Something else filled a lander's file system. It refused 20 MB of raw data beside 82 MB of stowed copies that two archives kept.

**Cause.** `clear_file_system` saw only the packs that are in memory.

**Fix.** It frees stowed copies too, and [a put makes room before it is staged](pins-churn-on-small-file-system.md).

**Test.** `a_full_file_system_is_cleared_of_stowed_copies` in crates/corvid/tests/storage.rs.

**Cost.** None.
