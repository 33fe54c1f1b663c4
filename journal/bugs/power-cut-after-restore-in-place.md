# A power cut undid a restore over the old files

A model found it with `tests/bugs/power-cut-after-restore-in-place`. A rover confirmed a put of bytes that `rsync --inplace` had just restored, and a power cut took them.

**Cause.** A start synced the store only if it took it for a copy. The digest of a clean stop ruled that out, though it shows only that the packs need no reading.

**Fix.** A start syncs any store that another program has touched. The digest spares only the reading.

**Test.** `a_restore_of_what_a_clean_stop_left_does_not_pass_for_no_restore` came with the fix, and checks only that the restore is noticed. The script cuts the power.

**Cost.** A start after a `chmod -R` syncs the store too.
