# A start that was cut short hid a restored backup

A model found it with `tests/bugs/cut-start-hides-restored-backup`. The first start on a backup of 0.5.0 was killed, and the next sealed one of three frames.

**Cause.** The finding was only in memory until the list of sent packs was opened, and opening the store wiped out its signs. The same held for a store that was absent or damaged.

**Fix.** Each finding has an empty file in the store, from before its signs go until the list has its gap.

**Test.** The three tests of `cut_starts` failed before.

**Cost.** One more file and sync in such a start.
